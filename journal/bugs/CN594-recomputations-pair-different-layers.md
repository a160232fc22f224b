# CN594: DeepEP's recomputations pair different layers

## Found by

A test of the fix of CN524 with reentrant checkpoints.

## Symptom

One rank skipped a layer after an error. Its `backward` returned 105 instead of 42, with no error.

## Cause

All recomputed dispatches follow the last `begin_layer`, so they paired by their count.

## Fix

`begin_layer` records autograd's sequence number. A new route within a backward pass finds the running node's layer by it, and has that in its label. So does the rejection of an invalid dispatch, which the other ranks would otherwise take for a call that they have omitted.

## Cost

It relies on two private functions of PyTorch.

## Test

`test_recomputations_pair_only_within_one_layer` and `test_invalid_dispatch_in_a_backward_pass_raises_on_all_ranks` in `tests/pytorch/test_python_torch_deep_ep_faults.py`.
