# OP42: the count of lost results is wrong after `recover`

## Found by

Independent testing of the operator's tools.

## Symptom

A result whose only copy was lost together with two etcd members gave `ResultLost`, but `lost_result_count` was 0. After the first fix, a result counted as lost if its release was among the lost entries.

## Cause

The recovery erased the list of recent steps, from which trackers learn of results without a copy. With the list kept, the log is behind the machines, which have dropped copies by the lost entries.

## Fix

The list stays. Each machine stores the expiry and the releases that it has applied, in the record that also drops the copies. If that state is from the lost entries, the root records it again (`ExpiredSteps`) before the trackers count.

## Failed attempts

The first fix inferred from receipts how many skipped steps were decided, and counted each as a commit (OP95). It could not see releases.

## Cost

A trailing field of the state record, and a kind of log entry. The evidence is missing if all members that had applied those entries lose their disks, or ran an earlier version; such a result then counts as lost.

## Test

`test_status_counts_the_results_that_were_lost_before_a_recovery`, `test_result_whose_release_was_missed_is_not_lost`, `RepairTest.ReleaseOutlastsARecoveryThatLosesItsEntry` and
`RepairTest.RecoveryOfTheLogCountsLostResultsButNotThoseThatSkippedStepsHaveDisplaced`.
