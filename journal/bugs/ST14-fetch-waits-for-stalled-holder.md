# ST14: a fetch waits for a stalled holder

## Found by

Independent testing of the storage.

## Symptom

Fetches timed out after 60 s while one holder's disk was stalled, although the other copy was healthy.

## Cause

A download had no timeout, and every node tried the holders in the same order.

## Fix

The holder answers that it is slow once its oldest read has waited 1 s; a timeout of the requester could not tell a stalled disk from a busy link. The
fetch tries the other holders, and then the slow ones again with twice the timeout. A slow holder never counts as a missing copy.

## Cost

New fields in `ReadRequest` and its reply. A download from another holder starts over, since its rows have another order.

## Test

`DiskFaultTest.FetchLeavesAHolderWhoseDiskIsStalled` and `FetchWaitsForTheFirstOfTwoStalledHoldersToRecover`.
