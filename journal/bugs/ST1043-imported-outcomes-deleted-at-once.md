# ST1043: imported outcomes are deleted within a second

## Found by

Independent testing of the operator's tools, on real processes.

## Symptom

After 32,768 steps of the recovered cluster, `up` imported an outcome and advised deleting the old data. The next retention entry deleted the outcome, in one run before the holders had seen it.

## Cause

A recovery marks all earlier steps as expired, and pins them only until the members have synced. A holder that waits for an import counts as synced.

## Fix

The recovery's pin stays until the first outcomes after it expire by the usual rule, and as long as a skipped step may have a retained result.

## Cost

etcd keeps the pinned outcomes from before a recovery for another 1,048,576 steps, in place of 32,768.

## Test

`RegistryTest.SkippedStepsStayPinnedUntilTheirResultsAndALaterOutcomeExpire`.
