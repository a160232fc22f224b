# ST22: a forgotten release turns into a lost result, and a lost result into an expired one

## Found by

Independent testing of the storage.

## Symptom

After 1,024 later releases, a released step of an idle job gave `ResultLost`. After the first fix, a lost unclaimed result of that age gave `ResultExpired` if its tracker was lost too.

## Cause

The log keeps 1,024 ranges of released steps and forgot the lowest, also if they were still among a job's recent steps. The first fix took every step below the forgotten ranges for released.

## Fix

Ranges with a recent step are kept. A holder that drops a released copy adds the release to its receipts, which are repaired like results (ST401). A fetch answers *expired* only on such evidence.
Merging the lowest ranges instead would delete unclaimed results.

## Cost

If all holders of a rank's receipts lose their disks together, an old released result is called lost. With a log of bounded size, nothing can tell it from a lost one, and this error hides no loss.
The threshold that earlier versions have recorded still applies to their releases.

## Test

`RetentionTest.ReleasedStepsStayExpiredAfterManyDisjointReleases` and `RetentionTest.LostResultIsNotCalledExpiredAfterManyDisjointReleases`.
