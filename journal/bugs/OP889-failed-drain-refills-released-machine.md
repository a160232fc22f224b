# OP889, PL900: a failed drain refills a machine that an overlapping drain has called safe

## Found by

Independent testing of a fix, on real processes, twice.

## Symptom

A drain of machines 3 and 4 had emptied machine 3, and a second drain of only that one exited with 0. The first then failed, made machine 3 an only host again, and returned it to service.

## Cause

Nothing recorded that a drain had called a machine safe. The reversal of [OP541](OP541-failed-drain-changes-placement.md) decided from the drained machines, which cannot tell the command's own drain from another's.

## Fix

Before it reports, `drain` has the log record its machines as [stoppable](../stoppable-machines.md). The placement table prepares no computed placement with such a host, and each epoch keeps them drained. Only `undrain` and an explicit placement clear the flag.

## Cost

One log entry and one status query more in each command, a new kind of entry, and a trailing field of the snapshot. A drain that fails after an overlapping one has succeeded can leave all its machines drained, and says so.

## Test

`PlacementChangeTest.StoppableMachineStaysDrainedAndGetsNoComputedPlacement` and the test after it, and `test_failed_drain_refills_no_machine_that_another_drain_has_released` in `tests/placement/test_failed_changes.py`.
