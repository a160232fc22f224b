# CN59: a move loses the freezing of single experts

## Found by

Review of the connectors' code.

## Symptom

A frozen expert was trainable after a placement change.

## Cause

A new expert takes `requires_grad` from the other experts of its new process and layer.

## Fix

A process whose experts of one layer differ in `requires_grad` rejects placement changes. If only whole processes differ, none can see it, so the manual states the rule.

## Cost

Such a model's experts cannot move.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
