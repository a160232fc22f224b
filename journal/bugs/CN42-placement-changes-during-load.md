# CN42: a placement change during the first load leaves wrong experts

## Found by

Review of the connectors' code, and independent testing of the clients.

## Symptom

A process kept experts that it no longer hosted. Without a checkpoint it also lacked the new ones, and refused their tokens for good.

## Cause

The placement was read once, before the worker connected.

## Fix

After connecting, the process reads the missing experts and drops the unassigned ones.

## Cost

None.

## Test

`test_placement_may_change_while_the_experts_are_read` in `tests/pytorch/test_python_torch_moving_experts.py`.
