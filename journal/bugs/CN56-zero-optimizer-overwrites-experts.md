# CN56: `ZeroRedundancyOptimizer` overwrites experts with another process's

## Found by

Independent testing of the connectors.

## Symptom

After its first step, the processes had each other's experts, with no error.

## Cause

It takes the parameters at one position in all processes for replicas, and broadcasts them. `PostLocalSGDOptimizer` averages them.

## Fix

A global hook raises `InvalidArgument` before the step of either, if it has an expert's parameter. Both work for the other parameters.

## Cost

Once `torch.distributed.optim` is imported, each optimizer step inspects its call stack, since `PostLocalSGDOptimizer` runs no hooks of its own.

## Test

`test_optimizers_that_synchronize_parameters_reject_the_experts` in `tests/pytorch/test_python_torch_expert_parameters.py`.
