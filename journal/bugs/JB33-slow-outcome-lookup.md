# JB33: `get_outcome` never resolves if the lookup takes over a second

## Found by

Independent testing of the core.

## Symptom

With a slow etcd disk, the query for an old ticket timed out.

## Cause

After 1 s without an answer, the client began again at the next node.

## Fix

That timeout doubles each time that it expires.

## Cost

A long wait notices a paused node later.

## Test

`ClientTest.WaitsLongerForAnOutcomeAfterEachSlowAnswer`.
