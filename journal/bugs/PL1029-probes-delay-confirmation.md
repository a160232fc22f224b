# PL1029, PL1061: after a node's restart, healthy experts wait for the probes of failing ones

## Found by

Independent testing of the fix of PL881, which caused it, on real processes.

## Symptom

Twelve failing replicas took a second each to raise. After the node's restart, the rank's other experts were refused for 12 s. In any placement change, their steps timed out.

## Cause

Each request to load experts probed all failing replicas before its reply, also the first one of a connection.

## Fix

A load probes only the replicas that return to the worker, and those whose expert loses another host in the prepared placement, which the node names. Probes always take turns with batches.

## Test

`test_restarted_node_knows_the_failing_replicas_without_a_token` and `test_change_that_relies_on_a_failing_replica_probes_it` in `tests/client/test_failing_replicas.py`.
