# OP1041: `drain` and `down --if-safe` ignore the copies that wait for an import

## Found by

Independent testing of the operator's tools, on real processes.

## Symptom

After a recovery, the operator replaced each disk by the documented procedure. The import then restored an outcome whose results were gone.

## Cause

A sealed copy without an outcome has no step number, so no tracker counts or repairs it.

## Fix

A member reports that it has such copies, and the root records it among the sole holders, so the log remembers that after its death. Both commands refuse those machines. `results release --all` now includes the steps that a recovery has skipped, which ends the wait.

`status` has no problem for them: every recovery with a call in flight leaves such copies, for the whole retention period, and mostly without any outcome to import.

## Cost

After a recovery with calls in flight, their holders are not safe to stop until the release, or for `--retain-unclaimed`. One byte in a `CountReport`.

## Test

`RepairTest.HolderOfACopyThatAwaitsItsOutcomeIsASoleHolderUntilTheImport`, and `test_open_step_is_unreachable_and_its_copies_stay_until_a_release` in `tests/etcd/test_recovery_branches.py`.
