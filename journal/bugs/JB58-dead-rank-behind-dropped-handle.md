# JB58: behind a dropped handle, a machine's death deadlocks the combines

## Found by

Independent testing of the clients.

## Symptom

Two processes combined three handles in the order 1, 2, 0. One had cancelled handle 0, and then lost one of its machines. Both waited until the timeout, and all steps failed.

## Cause

The fix of JB18 applied only behind the caller's own open handle. The outcome of a discarded one also waits, for the peers that have kept theirs.

## Fix

With peers, early outputs omit a dead rank behind a discarded dispatch too, and a stalled client asks which machines are members.

## Cost

None.

## Test

`ClientSessionTest.GivesOutputsWithoutEvictedRankBehindADispatchThatAPeerMayHold`.
