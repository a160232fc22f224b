# ST33: a released step returns with a machine that was absent

## Found by

Independent testing of the core.

## Symptom

An unclaimed step was released while its holder was dead, and 1,100 disjoint releases followed. A fetch gave `ResultUnreachable`, and after the holder's
return the released rows, which counted as unclaimed again.

## Cause

The log keeps 1,024 ranges of released steps (ST22), and forgot one that an absent machine had not applied.

## Fix

A range is kept while it has not expired and begins before the removal of a machine that is still absent.

## Cost

After a machine's removal, the snapshot keeps the ranges of the earlier steps until `--retain-unclaimed` has passed or the machine returns.

## Test

`RetentionTest.ReleaseReachesAMachineThatWasAbsentForManyDisjointReleases`.
