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

`test_moved_experts_have_the_current_dtype_and_stay_frozen` in `tests/pytorch/test_python_torch_moving_experts.py`.
