# CN47: an in-place change of an input after `submit` gives wrong gradients

## Found by

Independent testing of the connectors.

## Symptom

`x += ...` between `submit` and `get_outputs` gave gradients that were off by 30% and more. The terms of `submit_combine` did the same.

## Cause

The call is recorded when its result is read, and used the caller's tensors as they were then.

## Fix

A recorded call clones its inputs when it is made.

## Cost

One copy of the inputs in training.

## Test

`test_inputs_may_change_after_submit` and `test_terms_may_change_after_submit_combine` in `tests/pytorch/test_python_torch_exchange_gradients.py`.
