# ST22: a forgotten release turns into a lost result

## Found by

Independent testing of the storage.

## Symptom

After 1,024 later releases, a released step of an idle job gave `ResultLost`, counted as lost after the next epoch, and made `status --check` fail.

## Cause

The log keeps 1,024 ranges of released steps and forgot the lowest, also if they were still among a job's recent steps.

## Fix

Ranges with a recent step are kept. The registry records the end of the forgotten ranges, and a fetch below it that finds no copy answers *expired*,
unless the step is recent or its tracker counts it as lost. Merging the lowest ranges instead would delete unclaimed results.

## Cost

A trailing field of the snapshot. An unclaimed result that is older than 1,024 releases, and whose tracker is lost together with all of its copies, is
called expired.

## Test

`RetentionTest.ReleasedStepsStayExpiredAfterManyDisjointReleases`.
