# CN115: an optimizer from before `parallelize` never updates the experts

## Found by

Independent testing of the connectors.

## Symptom

A program creates an optimizer for a loaded model, and then calls `parallelize`. Training leaves the experts unchanged, with no error.

## Cause

`parallelize` replaces the experts' tensors with new parameters, so the optimizer has only the removed ones. `StaleOptimizerDetector` checks optimizers only after a move.

## Fix

A step of such an optimizer raises, and changes nothing, while an expert has a gradient and is in no optimizer. `parallelize` itself does not raise, since a program may train a model and then parallelize it for inference.
A step whose `closure` computes the first gradients raises after it has updated the other parameters.

## Cost

`parallelize` searches the heap once for optimizers. Such a step also raises if the program updates the experts itself, as from master weights.

## Test

`test_optimizer_from_before_parallelize_raises_until_it_has_the_experts` in `tests/pytorch/test_python_torch_expert_parameters.py`.
