# OP42: the status counts no lost results after `recover`

## Found by

Independent testing of the operator's tools.

## Symptom

A result whose only copy was lost together with two etcd members gave `ResultLost`, but `lost_result_count` was 0.

## Cause

The recovery erased the list of recent steps, from which trackers learn of results without a copy. That was to avoid a false count: steps that the
recovered log lacks may have displaced results that it still lists.

## Fix

The list stays, and the snapshot names the skipped steps. The receipts and copies of all members show which of those were decided, so a tracker leaves out the received
results that they have displaced.

## Failed attempts

At first a tracker used only the receipts of the result's own rank. Those lack the steps during which the rank was down, so expired results counted as lost.

## Cost

One more trailing field of the snapshot. A result counts as lost if its release was in the lost entries, or if it has expired and the receipts that show
this are gone. A fetch says the same of it.

## Test

`test_status_counts_the_results_that_were_lost_before_a_recovery` and
`RepairTest.RecoveryOfTheLogCountsLostResultsButNotThoseThatSkippedStepsHaveDisplaced`.
