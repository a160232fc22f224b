# PL34: a layer stays above the slot budget

## Found by

independent testing of placement changes

## Symptom

After a reorganization was interrupted, or if the first placement was larger, a layer kept more than `--rebalance-slots` replicas. `place
--slots` ignored a lower number too.

## Cause

Every search and repair took the larger of the budget and the present count.

## Fix

A layer above the budget needs a repair, which removes the redundant replicas that are missed least. A worker that cannot load keeps its
experts.

## Cost

None.

## Test

`RemovesReplicasAboveTheBudget` and `test_place_removes_replicas_above_its_slots`.
