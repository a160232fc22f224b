# ST6: no outcome expires with `--retain-unclaimed never`

## Found by

Independent testing of the storage, the inputs and the core.

## Symptom

With that setting, which every cluster upgraded from 0.1.0 has, etcd kept all outcomes and filled.

## Cause

`ServingClock` stood still without a retention of unclaimed results, but the retention of outcomes counts the same serving time.

## Fix

The clock always runs, at the interval of the shorter retention.

## Cost

An idle cluster with that setting writes to etcd every 30 s, as all others do.

## Test

`FaultScenarioTest.ExpiresOutcomesAlthoughUnclaimedResultsNeverExpire`.
