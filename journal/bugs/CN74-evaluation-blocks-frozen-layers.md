# CN74: an evaluation between micro-batches blocks frozen layers in evaluation mode

## Found by

Independent testing of the fix of CN70, which caused it.

## Symptom

Both processes stalled for half of `timeout`, and the evaluation's tokens were refused.

## Cause

The evaluation waited for the other process's update in that process's only expert slot. Its next training pass needed the slot for a frozen layer,
before the dispatch that suspends such waits.

## Fix

Every layer of a training pass suspends them.

## Cost

None.

## Test

`test_evaluation_between_micro_batches_does_not_block_frozen_layers_in_evaluation_mode` in `tests/pytorch/test_python_torch_weight_versions.py`.
