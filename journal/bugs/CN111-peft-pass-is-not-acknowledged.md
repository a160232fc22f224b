# CN111: a pass through PEFT returns before its steps are acknowledged

## Found by

Independent testing of the connectors.

## Symptom

With two etcd members paused, the passes of a PEFT model returned, whereas the plain model raised `OutcomeUnknown`.

## Cause

Only the model had the hook that synchronizes and waits for the check of the placement. PEFT calls `forward`, which runs no hook of the model.

## Fix

A call of the base model does both if it is not within a call of the model.

## Cost

Such a pass waits for its commit before the model's head.

## Test

`test_pass_without_the_hooks_of_the_model_waits_for_its_acknowledgements` in `tests/pytorch/test_python_torch_adapters.py`.
