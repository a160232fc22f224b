# NW17: the history keeps only 64 events of a transaction

## Found by

Independent testing of the inputs and limits.

## Symptom

When more than 64 steps failed at once, `events` and `steps` silently omitted the rest.

## Cause

`HistoryWriter` wrote one key a transaction, and dropped what did not fit.

## Fix

It writes up to 16 keys of each kind, and the remaining records in the next transaction.

## Cost

A burst of events pushes older ones out of the ring sooner.

## Test

`HistoryTest.KeepsAllEventsOfOneTransaction`.
