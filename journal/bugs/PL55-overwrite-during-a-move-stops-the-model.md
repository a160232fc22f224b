# PL55: overwriting the experts during a move stops the model

## Found by

Independent testing of the fix of PL52.

## Symptom

Under the rebalancer, all processes overwrote the result of `get_expert_parameters()` alike. In a third of the runs, every later pass raised "Apply the previous placement".

## Cause

The write hit an expert that only the prepared or the retiring placement had. Its process kept it as possibly the only copy, and declared the model inconsistent.

## Fix in version 0.4.0

An expert of an abandoned placement is dropped even if it has changed, since it has never served. `get_expert_parameters()` waits for a move in progress, and omits the experts that then
still await their drop. The process approves no move for 1 s afterwards, so the write rejects the next one. Since PL58's fix, `model.parameters()` and `state_dict()` do the same.

## What that left

A later write abandons the move if its process finds it before the switch (PL72). After the switch, a write through an older result can still hit a retiring expert. The error now lists the experts that the process must get back.
Dropping it would silently lose the write whenever the new host has not made the same one.
Reporting it like PL60's write to a dropped expert would lose it if the owner died or the receiver restarted first. A safe drop needs an exchange of checksums between the processes, which was not built.

## Its cost

The call can wait 10 s, and a move 1 s.

## Fix

The [design](../moving-experts.md) replaces the above. Drops wait for the end of an update, so a retiring expert is written like any replica. A write through a handle of a departed expert raises, and the update then changes nothing.

## Test

`test_move_within_an_update_is_abandoned_and_an_old_handle_of_a_moved_expert_raises` in `tests/pytorch/test_python_torch_moving_experts.py`.
