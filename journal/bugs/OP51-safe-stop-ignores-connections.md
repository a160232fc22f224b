# OP51: `down --if-safe` stops a host through which others are connected

## Found by

Independent testing of the operator's tools, by reading; reproduced on real processes.

## Symptom

It stopped the host of etcd's leader although the other two members could not reach each other. It also stopped a host that had one copy of a result
and the only path to the other, on a machine whose drain was unfinished.

## Cause

A member counted as healthy if it knew a leader. Drained members were exempt from the check of the connections, but their copies counted.

## Fix

After the transfer of the leadership, the third member must complete a read through the new leader; `rotate` and `move-etcd` get the same check. A
host that cuts off drained members may have the only copy while any copy remains to be moved.

## Cost

Such a refusal takes 5 s, and leaves the leadership moved.

## Test

`test_leader_that_connects_the_other_members_is_not_safe_to_stop` and `test_host_that_connects_an_unfinished_drain_is_not_safe_to_stop` in
`tests/operations/test_stop_checks.py`.
