# JB21: a cancelled large handle keeps the next dispatch from being sent

## Found by

Review of the history.

## Symptom

A rank cancelled a handle of 34 MB and dispatched again. Its peer, which overlapped dispatches, waited for that one until the timeout.

## Cause

Only an open dispatch exempted later calls from the window's limit on bytes, although the peers may still hold a discarded one.

## Fix

Any dispatch that was not combined does.

## Cost

None.

## Test

`DiscardedDispatchTest.LetsALaterDispatchExceedTheBytesOfTheWindowAndStayOpen`.
