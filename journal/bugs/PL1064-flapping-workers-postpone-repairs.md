# PL1064: workers that keep beginning to fail postpone all repairs

## Found by

Independent testing of the fix of PL890, which caused it, on real processes.

## Symptom

While 16 workers failed and recovered in turn, a dead machine's experts had no host for over 30 s.

## Cause

Each newly failing worker restarted the rebalancer's wait for a common fault, which held back every repair.

## Fix

Further workers do not extend the wait, a death ends it, and no other wait begins before the repair has started.

## Cost

That repair also replaces the experts of the workers that are failing at that moment.

## Test

`RebalancerTest.WorkersThatFailInTurnDelayNoOtherRepair`.
