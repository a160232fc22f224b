# ST43: an unclaimed result expires early after a slow commit

## Found by

The simulator: seed 98007172 on `6f38067`.

## Symptom

A call timed out while etcd failed, and its step committed afterwards. With `--retain-unclaimed 2s`, its result had expired 1.8 s after the commit.
The error is up to two ticks of the serving clock: a quarter of a short period, and 1 minute of the default.

## Cause

A step's retention begins at the next `ServingTimeAdvanced` in the log. That entry could share the step's transaction, and so date from before the commit.
After the slow write, the clock also gave two ticks at once, both for time that preceded the commit.

## Fix

A tick precedes the outcomes of its transaction, and follows the previous tick by at least its interval.

## Cost

The clock loses the delay of each tick, so results and outcomes expire slightly later.

## Test

`FaultScenarioTest.RetainsUnclaimedResultForTheWholePeriodAfterALateCommit`.
