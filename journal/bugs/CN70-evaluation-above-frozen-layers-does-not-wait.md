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

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_pass_pairing.py`.
