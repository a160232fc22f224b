# CN760: A `combine` in an error handler clears DeepEP's recorded error

## Found by

A test of the fix of CN524 with real processes and two micro-batches in a layer.

## Symptom

One rank's `combine` was invalid. Its handler combined zeros and continued with the next layer. Later combines returned 12, 21, 22 and 31 instead of 21, 22, 31 and 32.

## Cause

Any successful `combine` counted as proof that the rank had corrected the call and omitted nothing.

## Fix

Only `begin_layer` or a join clears an error. Limiting the exception to the same handle would not help: a handler's `combine` has the same handle as a corrected one.

## Cost

A program that repeats an invalid `combine` must call `begin_layer` on all ranks before its next dispatch.

## Test

`test_combine_in_an_error_handler_permits_no_dispatch` in `tests/pytorch/test_python_torch_deep_ep_faults.py`.
