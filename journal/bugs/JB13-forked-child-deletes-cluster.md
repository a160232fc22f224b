# JB13: a forked child deletes its parent's cluster

## Found by

Independent testing of the clients.

## Symptom

A forked child that left the inherited `with LocalCluster` block stopped the parent's cluster and deleted its acknowledged results.

## Cause

The child shares the open file of the directory's lock, so its `LOCK_UN` released the parent's hold, and the watchdog proceeded.

## Fix

`hold_directory` unlocks, and `ClusterDirectory.remove` waits, only in the process that took the lock. That covers the connectors' clusters
too.

## Cost

None.

## Test

`test_forked_child_that_leaves_the_block_keeps_the_cluster_of_its_parent` in `tests/client/test_python_call_errors.py`.
