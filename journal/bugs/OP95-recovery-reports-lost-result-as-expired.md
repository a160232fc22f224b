# OP95: after `recover`, a lost result of a live job counts as expired

## Found by

A review of the fix of OP42. It was reproduced with the stores of a unit test, and not with processes.

## Symptom

All copies of a received result that only its live job retained were lost, and the recovered log lacked one later step.
A fetch gave `ResultExpired`, and `lost_result_count` was 0.

## Cause

The tracker tested only whether the skipped steps had displaced the result from the cluster's recent steps, and ignored its job's.

## Fix

They must have displaced it from both.

## Cost

If the job's end was in the lost entries, its expired results count as lost. The lost entries also had the jobs and outcomes of the skipped steps, so a
received result still counts as expired if enough of them follow it that failed or belonged to other jobs.

## Test

`RepairTest.RecoveryOfTheLogCountsALostResultThatTheWindowOfItsLiveJobRetains`.
