# OP25: a joining etcd member reads an outdated list of members

## Found by

A fault test that failed in 1 of 10 runs.

## Symptom

After `recover`, `up` on another host failed, because its member exited with "error validating peerURLs".

## Cause

A starting etcd takes the ids from the first peer that answers, which need not be the one that confirmed the addition. A peer that had not applied it gave a shorter list. One that had not applied the removal either would give the removed id of the predecessor.

## Fix

`JoinCluster` starts etcd only when each peer that answers on its peer port has the new list.

## Cost

Two more requests at a join.

## Test

`test_joiner_starts_only_when_each_peer_lists_its_new_id` in `tests/etcd/test_etcd_join.py`.
