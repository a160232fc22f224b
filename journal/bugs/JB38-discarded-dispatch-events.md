# JB38: a discarded dispatch reports no further events

## Found by

Independent testing of the clients.

## Symptom

An event loop waited for good for the events of a discarded dispatch.

## Cause

Discarding dropped the callback.

## Fix

It first reports the remaining events, and `DispatchHandle::WaitFor` no longer waits.

## Cost

None.

## Test

`ClientTest.ReportsTheRemainingEventsOfADiscardedDispatch`.
