# OP95: after `recover`, a lost result counts as expired

## Found by

A review of the fix of OP42.

## Symptom

All copies of a received result were lost, and the recovered log lacked some later steps. A fetch gave `ResultExpired`, and `lost_result_count` was 0.

## Cause

Each skipped step counted towards `--retain-steps`, even a failed one. The first report was no bug: only its live job had retained that result, and a recovery ends all jobs.

## Fix

The machines store the first recent step itself, so nothing is inferred (OP42).

## Failed attempts

The tracker also tested the window of the result's job. That had no effect, because the recovery's epoch erases these windows, and was reverted.

## Cost

See OP42.

## Test

`RepairTest.FailedStepsThatARecoveryHasSkippedDisplaceNoResult`.
