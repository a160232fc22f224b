# PL82: replicas above the budget delay a repair

## Found by

Independent testing of the core.

## Symptom

Under the rebalancer, tokens were refused for up to 5 s after a machine's death.

## Cause

A two-call job's replicas kept the placement above the budget. After each change, the 5 s delay of the next attempt to remove them applied to repairs too.

## Fix

The delay has its own timer, which only schedules the next such attempt.

## Cost

None.

## Test

`RepairTest.ReplicasAboveTheBudgetDoNotDelayARepair` in `src/control/rebalancer/rebalancer_test.cc`.
