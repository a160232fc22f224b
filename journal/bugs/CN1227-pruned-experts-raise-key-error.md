# CN1227: the check of CN63 raises `KeyError` for a pruned expert

## Found by

A test of the fix on real processes.

## Symptom

After `torch.nn.utils.prune`, an evaluation and the end of an update raised.

## Cause

The check read the parameter by its name, which pruning has renamed.

## Fix

It reads the tensors that a layer uses.

## Cost

None.

## Test

`test_evaluation_follows_the_pruning_of_an_expert` in `tests/pytorch/test_python_torch_unnamed_batches.py`.
