# CN115: an optimizer from before `parallelize` never updates the experts (open)

## Found by

Independent testing of the connectors.

## Symptom

A program creates an optimizer for a loaded model, and then calls `parallelize`. Training leaves the experts unchanged, with no error.

## Cause

`parallelize` replaces the experts' tensors with new parameters, so the optimizer has only the removed ones. `StaleOptimizerDetector` checks optimizers only after a move.

## Fix

None was attempted. Create the optimizer after `parallelize`.

## Test

`test_optimizer_from_before_parallelize_updates_the_experts_or_raises` in `tests/test_python_torch_expert_parameters.py`, an expected failure.
