# ST1006: concurrent fetches kill the node that serves them

## Found by

A test on real processes under limits on their memory.

## Symptom

One process ran 64 fetches of a result of 32 MB. Its node had 48 MiB to spare and exited, and so did the other holder, through which it tried again.

## Cause

Each download paused only at 1 MiB of unread output and its window. Nothing bounded their sum, or the pages of their rings.

## Fix

The windows and the unread output of all downloads have a buffer's limit. At that limit a window is halved, down to 8 KiB, and waits until its own client has read everything. The response to a direct request is halved likewise.

## Cost

With under 16 MiB free, concurrent fetches move 8 KiB in each round trip.

## Test

`CopyTransferTest.FetchesOfClientsThatDoNotReadShareOneLimit`.
