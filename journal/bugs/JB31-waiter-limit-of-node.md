# JB31: a node disconnects clients that keep all limits

## Found by

Independent testing with large inputs.

## Symptom

With 132 jobs and 1,024 open calls in each, a node closed the connections of the last ones.

## Cause

All connections of a node shared a limit of 131,072 awaited outcomes.

## Fix

The limit is per connection, and four times its open calls.

## Cost

None.

## Test

`OutcomeNotifierTest.LimitsTheWaitersOfEachConnectionByItself`.
