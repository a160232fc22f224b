# ST884: `fetch` calls a result lost that the import of outcomes restores

## Found by

Independent testing of a fix, on real processes.

## Symptom

The nodes were killed right after a step that the recovered etcd member had missed. `fetch` raised `ResultLost` until `up` on the old members' hosts had copied the outcome, and for up to 5 s afterwards.

## Cause

The holders keep the sealed copy, but only the outcome gives it a step number. `ReportMissingResult` decided by the absent machines alone. After the import, a holder learned the outcome only at its next lookup.

## Fix

A skipped step without an outcome is never lost: `fetch` raises `ResultUnreachable`, with the message of `get_outcome`. With an outcome, the fetch passes that to each member that it asks, which commits its copy first.

## Cost

One byte in a `LocateRequest`, and the outcome for a skipped step.

## Test

`RepairTest.ResultOfAMissedStepIsLostNeitherBeforeNorRightAfterTheImport`, and `test_open_step_is_unreachable_and_its_copies_stay_until_a_release` in `tests/etcd/test_recovery_branches.py`.
