# OP25-r: one of two members that join at once can exit

**Not reproduced. `up` and a service manager repeat the join.**

## Found by

One run of a fault test on an overloaded host.

## Symptom

The member exited with "error validating peerURLs".

## Cause

Probably a change of etcd's list of members between Hulmesh's check and etcd's own read; see [OP25](OP25-joiner-reads-stale-member-list.md#a-second-occurrence).

## What remains

The read is inside etcd, after `hulmesh etcd` has replaced itself with it. So after `up --no-wait`, nothing repeats the join. The member has stored nothing, `status` names it, and the next `up` starts it.

## Test

`test_up_repeats_a_join_whose_list_of_members_has_changed` in `tests/etcd/test_etcd_join.py` injects the exit.
