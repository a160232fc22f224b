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

`test_experts_do_not_move_while_only_some_of_a_layer_are_frozen` in `tests/pytorch/test_python_torch_moving_experts.py`.
