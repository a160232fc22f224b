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

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_pass_pairing.py`.
