# CN26: a stale single file beside shards mixes two models

## Found by

Independent testing of the connectors.

## Symptom

In a directory that was saved twice, the dense weights came from one model and the experts from the other.

## Cause

Transformers prefers the single file, and Hulmesh preferred the index.

## Fix

The files are selected in Transformers' order.

## Cost

None.

## Test

`test_directory_that_was_saved_twice_gives_one_model` in `tests/pytorch/test_python_torch_checkpoints.py`.
