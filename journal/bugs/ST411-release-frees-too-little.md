# ST411: releasing scattered small steps frees too little of a small disk

## Found by

Independent testing of the storage, with real processes.

## Symptom

Small steps filled disks of 64 MiB. After the release of every third, 336 in all, only 88 more fitted.

## Cause

A reclamation tolerated waste of up to half of a small segment, because a rewrite needs padding too.

## Fix

The log counts the bytes of dead records apart from the padding, and rewrites a segment with more than 1/32 of them.

## Cost

More rewrites on a full disk.

## Test

`DiskFaultTest.ReleaseOfScatteredSmallStepsFreesTheirSpace`.
