# CN592: `DistributedDataParallel` before `parallelize` doubles the experts' gradients

## Found by

A test of the fix of CN407 with the calls in the other order.

## Symptom

The experts' gradients were twice the plain model's, and nothing raised.

## Cause

Only a wrapper of a parallelized model was recorded.

## Fix

A pass that trains experts raises within a wrapper that was not recorded.

## Cost

None.

## Test

`check_wrappers` in `tests/pytorch/test_python_torch_gradient_scale.py`.
