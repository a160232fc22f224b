# OP69: `drain` reports a dead machine with the only copy of an older unclaimed result as safe

## Found by

Independent testing of the operator's tools, with real processes.

## Symptom

With `--copies 1`, a machine stalled during its `drain`, which succeeded. After its disk was replaced, an unclaimed result beyond `--retain-steps` was lost.
After the first fix, the same happened if the other holder dropped a corrupt copy just before the tracker died.

## Cause

As in OP44, the count of lost results omits such a result. The notice of a dropped copy went only to the tracker, once.

## Fix

The log records each complete repair, and the machines that leave or restart until the next. If those could hold all copies of a result, under a membership of
that time, `drain` refuses the absent ones. After a dropped copy, one machine is enough.

A holder remembers the results whose corrupt copies it has dropped, and names them to the tracker of each epoch until they expire. Memory suffices: a holder that restarts counts as departed, which already assumes the loss of all its copies.

## Failed attempts

Comparing only the currently absent machines with `--copies` missed a holder that had returned with an empty disk, and caused OP79.

## Cost

One log entry after each change of the members. `drain` moves the experts and exits with 1 even if no such result exists, until the machine's older steps expire (`--retain-unclaimed`).
That includes each dead machine with `--copies 1`, and an undrained one that stays absent after a restart of the cluster or a crash of `--copies` machines.

## Test

`test_dead_machine_with_an_old_unclaimed_result_is_not_safe_to_stop` and `test_dead_machine_is_not_safe_to_stop_if_the_other_copy_was_wiped` in
`tests/operations/test_drain_safety.py`, `SoleHoldersTest`, and `RepairTest.NextTrackerLearnsOfACorruptCopyThatWasDroppedJustBeforeItsPredecessorDied`.
