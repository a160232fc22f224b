# CN51: a `parallelize` that raises deletes the model's experts

## Found by

Independent testing of the connectors.

## Symptom

After `ClientRejected`, the model had no experts, and a second call raised `KeyError`.

## Cause

The parameters were removed before the checks and the connection, and never restored.

## Fix

Any exception restores them.

## Cost

They stay in memory until `parallelize` returns.

## Test

`test_checkpoint_that_differs_from_the_loaded_model_is_rejected` in `tests/pytorch/test_python_torch_moving_experts.py`.
