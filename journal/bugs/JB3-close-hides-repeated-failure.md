# JB3: `close` hides a failure with the text of an earlier one

## Found by

Independent testing of the clients, and a check of recorded histories.

## Symptom

A step timed out for the same late rank as an earlier one, after its early outputs were used. `close` returned normally.

## Cause

`close` took equal failures for the same suspension of the job.

## Fix

It compares which exceptions the caller had got when it made the two calls; see [JB2](JB2-old-failure-restarts-one-rank.md).

## Cost

None.

## Test

`ClientSessionTest.ReportsNewFailureWithTheTextOfAnOldOneThatIsReadLater`.
