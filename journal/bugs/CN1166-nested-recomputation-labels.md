# CN1166: nested reentrant checkpoints give DeepEP's ranks different labels

## Found by

Review of the code, and then a test with real nodes.

## Symptom

A backward pass on another thread than the forward pass, as on a GPU, failed with `MISMATCH` if the ranks had created different numbers of autograd nodes.

## Cause

A recomputation finds its layer by the sequence number of the running node ([CN594](CN594-recomputations-pair-different-layers.md)). An inner checkpoint's node is created during the backward pass, and each thread has its own numbers.

## Fix

It uses the outermost node of the call stack that has itself recomputed a layer ([CN1079](CN1079-nested-backward-pairs-different-layers.md)).

## Cost

A walk of the stack for each new route within a backward pass.

## Test

`test_nested_recomputations_pair_on_another_thread` in `tests/pytorch/test_python_torch_deep_ep_faults.py`. It has not run on a GPU.
