# OP401: after `recover`, `drain` calls the only holders of the missed steps safe

## Found by

Independent testing of the operator's tools, with real processes.

## Symptom

Two stopped hosts had all copies of five steps that the surviving etcd member had missed. `drain` of each exited with 0.

## Cause

The check for sole holders assumed that trackers know all recent steps. They know those that the log lists, and skipped steps are recent but not listed.

## Fix

`FindOldestUnlistedStep` derives the answer from the list itself: any step before the window's first, or skipped, counts unless it is released or expired. A recovery also discards the history of repairs, so every absent machine is a possible sole holder.

## Cost

After a recovery, `drain` of a machine that has not returned exits with 1 until the skipped steps have expired.

## Test

`test_stopped_holders_of_a_missed_step_are_not_safe_to_stop` and `ResultRetentionTest.SkippedStepsAreUnlistedAndAnyMachineMayHoldThem`.
