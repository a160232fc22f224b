# PL660: a worker that raises for only some experts counts as their host

## Found by

A review of the fix of PL403, and then a test on real processes.

## Symptom

One expert raises in every call while the worker's others succeed. Its tokens are refused, and `unhosted_experts` is empty. By the code, `drain` and the rebalancer could leave that replica as the only one.

## Cause

A machine had one state for all of its experts, and a batch with any output reset it.

## Fix

The client counts the failures of each expert of each layer, and the link state lists those with three in a row. Such a replica counts as no host for the status, `down --if-safe`, repairs, searches and the switch of a placement.
[The design](../worker-state.md#failing-replicas) has the options.

## Cost

One scan of each batch's outputs, five bytes in a link state, and four more for each failing replica. Rows that are invalid for one expert now move that expert, at most once to each worker.

## Test

`tests/client/test_failing_replicas.py`, and `ReplacesAFailingReplicaAndNeverReliesOnOne` and `ExpertThatHasFailedEverywhereKeepsALiveReplica` in `RebalancerTest`.
