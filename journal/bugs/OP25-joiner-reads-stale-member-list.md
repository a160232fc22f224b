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

## A second occurrence

The same exit came once more, on an overloaded host, when two members joined a recovered one at the same time. Sixty repetitions did not reproduce it, and the message was cut off before its cause.
The list can still change between the check and etcd's own read. The likely way: a lone leader of etcd 3.4 commits the second addition before it has applied the first.

Waiting until the leader's applied index reaches its committed one would only narrow that interval. etcd stores nothing before this exit, so `up` now repeats the join, as a service manager does.
`test_up_repeats_a_join_whose_list_of_members_has_changed` injects the exit, and not the race.
