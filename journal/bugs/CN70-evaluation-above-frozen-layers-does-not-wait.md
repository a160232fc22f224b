# CN70: an evaluation gets old experts if the first layer is in evaluation mode

## Found by

An independent retest of the connectors.

## Symptom

With frozen lower layers in evaluation mode, an evaluation did not wait for another process's optimizer step. The logits were 3.5% off.

## Cause

The wait of CN25 took the mode of the first layer for that of the model.

## Fix

The calls of each layer in training mode wait. Those of the other layers do not, since the next training pass needs them while gradients accumulate.

## Cost

None.

## Test

`test_evaluation_waits_for_the_update_above_layers_in_evaluation_mode` in `tests/pytorch/test_python_torch_weight_versions.py`.
