# CN1164: `Trainer` saves a model without frozen experts that an update has changed

## Found by

Review of the code, and then a test with real nodes.

## Symptom

The checkpoint had empty tensors for the experts, whose updated values no file had.

## Cause

A frozen expert counted as equal to its checkpoint.

## Fix

Such a save raises after an update without a `version_directory`, and after an `update_experts(index)` in training.

## Cost

Those programs save each process's `state_dict`.

## Test

`test_trainer_omits_no_frozen_expert_that_an_update_has_changed` in `tests/pytorch/test_python_torch_saving.py`.
