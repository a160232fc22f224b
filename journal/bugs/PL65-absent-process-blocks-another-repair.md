# PL65: an absent process blocks the repair of an exited one

## Found by

Independent testing of the fix of PL56.

## Symptom

One process of a parallelized model was paused, or its machine was down, and another exited. The rebalancer did not replace the experts of the second.

## Cause

It requested both repairs in one change, which was abandoned for lack of the first process's approval.

## Fix in version 0.4.0

The rebalancer first requests the repairs that need no unavailable process's approval.

## Its cost

One more change of the placement. A repair can wait 15 s behind an earlier attempt for a paused process. `place --exclude-dead` still makes one change for a model, and fails until the paused process resumes or exits.

## Fix

The [design](../moving-experts.md) replaces the above. No previous host approves a move any more, so a paused process blocks neither the rebalancer nor `place --exclude-dead`.

## Test

`test_command_replaces_a_paused_process_with_its_version` in `tests/pytorch/test_python_torch_moving_experts.py`.
