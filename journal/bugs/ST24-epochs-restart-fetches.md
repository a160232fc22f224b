# ST24: a machine in a crash loop prevents large fetches

## Found by

Independent testing of the core.

## Symptom

While an unrelated machine restarted every 2 s, the fetch of a result of 29 MB timed out.

## Cause

Each epoch started every fetch again at its first row.

## Fix

A fetch continues its download as a repair does (ST17), and starts over only if that fails.

## Cost

None.

## Test

`DiskFaultTest.FetchAndRepairContinueAcrossEpochs` and `FetchStartsOverIfItsHolderRestartsOrLeaves`.
