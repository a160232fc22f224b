# CN9: reordered dispatches with a handle mix micro-batches

## Found by

Independent testing of the connectors.

## Symptom

One rank ran the backward passes of two micro-batches in the other order. Each rank got rows of the other micro-batch, with no error.

## Cause

The label of a dispatch did not name the route that it repeats. The backward steps of a `Client`'s `dispatch` and `combine` all had one label too.

## Fix

A repeated dispatch has its route's number in its label, in 14 bits. A `Client`'s backward steps have the call index of their forward step.

## Cost

None.

## Test

`test_reordered_dispatches_with_handles_mix_no_rows` and `test_reordered_backward_passes_of_a_client_raise` in `tests/pytorch/test_python_torch_deep_ep_faults.py`.
