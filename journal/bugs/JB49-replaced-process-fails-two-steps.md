# JB49: the replacement of a process that is both rank and worker fails two steps

## Found by

Review of the code.

## Symptom

A step that had begun before the new process attached failed with `OWNER_CHANGE`. After the restart, another one failed with `JOIN`.

## Cause

Only a call that has not begun announces a join.

## Fix

While a join is unannounced, the root records a change of owner as that join. Both reasons need a `StepFailed` on every rank.

## Cost

None.

## Test

`RootRoleTest.AnnouncesAJoinWithTheFailureOfAnOwnerChange`.
