# CN5: `checkpoint=` replaces a loaded model's changed experts

## Found by

Independent testing of the connectors.

## Symptom

A model with a merged adapter was passed with its base directory, and silently got the base experts.

## Cause

Only the checkpoint was read.

## Fix

Each process compares its experts from both sources and raises `InvalidArgument`. A failed `parallelize` now gives the model its experts back.

## Cost

The loaded model's experts stay in memory until `parallelize` returns.

## Test

`test_checkpoint_that_differs_from_the_loaded_model_is_rejected` in `tests/pytorch/test_python_torch_moving_experts.py`.
