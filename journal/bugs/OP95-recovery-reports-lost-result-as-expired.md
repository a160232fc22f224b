# OP95: after `recover`, a lost result of a formerly live job counts as expired (no bug)

## Found by

A review of the fix of OP42.

## Symptom

All copies of a received result that only its live job retained were lost, and the recovered log lacked one later step.
A fetch gave `ResultExpired`, and `lost_result_count` was 0.

## Cause

The result has expired, as documented. A recovery ends all jobs (`docs/maintenance.md`), and a received result of an ended job is kept for
`--retain-steps` further steps of the cluster (`docs/operations.md`). That many had committed, including the one that the log lacks.

## Fix

None is needed.

## Failed attempts

The tracker also tested the window of the result's job. Independent testing with processes showed no effect, because the recovery's epoch erases these windows.
The unit test had kept the job alive, which `recover` never does. Both were reverted.

## Cost

The outcomes of the skipped steps are among the entries that a recovery loses, so each counts as a commit, even if it failed.

## Test

`RepairTest.RecoveryOfTheLogCountsLostResultsButNotThoseThatSkippedStepsHaveDisplaced` covers the rule.
