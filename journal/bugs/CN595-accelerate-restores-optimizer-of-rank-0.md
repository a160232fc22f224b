# CN595: Accelerate restores rank 0's optimizer state for all experts

## Found by

A test of the fix of CN535 with only the optimizer prepared.

## Symptom

After `load_state`, rank 1's experts had other experts' moments, and nothing raised.

## Cause

Only the model's `state_dict` was guarded.

## Fix

`Optimizer.state_dict` has the same guard. A hook that each optimizer got at its first step missed compiled steps and loaded optimizers.

## Cost

Importing the connector wraps that method of the class.

## Test

`test_accelerate_saves_no_optimizer_state_of_one_process` in `tests/pytorch/test_python_torch_saving.py`.
