# CN60: `model.float()` refuses the tokens of other processes

## Found by

Review of the connectors' code.

## Symptom

An expert call that ran during the conversion raised for mixed dtypes.

## Cause

PyTorch converts one parameter at a time, while the process serves in the background.

## Fix

A call without gradients takes its own references to the tensors, and converts them to the dtype and device of the first.

## Cost

Two tensor operations for each parameter and call, which copy only during a conversion.

## Test

`test_experts_are_served_during_a_conversion_of_their_dtype` in `tests/pytorch/test_python_torch_expert_parameters.py`.
