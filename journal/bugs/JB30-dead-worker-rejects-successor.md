# JB30: a resumed node admits a dead worker, and rejects its successor

## Found by

Independent testing of the clients.

## Symptom

A worker connected and was replaced while one of its machines was paused. When that resumed, the successor got `ClientRejected`.

## Cause

The node's first read of the dead connection returned its wake-ups, so it saw the end only after the successor's hello.

## Fix

The first read goes on until the socket is empty.

## Cost

None.

## Test

`ClientServerTest.EndsConnectionThatClosedInTheQueueWithItsFirstBytes`.
