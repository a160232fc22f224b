# ST23: a forgotten receipt turns an expired result into a lost one

## Found by

Independent testing of the storage.

## Symptom

After 1,024 unclaimed steps of a rank, the fetch of an earlier result that had expired gave `ResultLost`.

## Cause

A machine keeps 1,024 ranges of a rank's receipts. Without its receipt, the result looked unclaimed, and so retained.

## Fix

A reply to `LocateRequest` says whether the step is below a full set of receipts, and whether the tracker still counts the result. The fetch then
answers as for a forgotten release.

## Cost

Two fields in that reply.

## Test

`RetentionTest.ReceivedResultStaysExpiredAfterManyUnclaimedSteps`, which also requires *lost* for a result that is.
