# CN6: moved experts ignore a later conversion of the model

## Found by

Independent testing of the connectors.

## Symptom

After `.float()`, a placement change gave BF16 experts beside float32 ones, and all tokens were refused.

## Cause

Loads used the dtype and device from the time of `parallelize`.

## Fix

They use the model's current ones, and the frozen state of the layer's other experts. Rows follow the weights' device.

## Cost

None.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
