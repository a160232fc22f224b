# OP67: the status does not name an etcd leader with a slow disk

## Found by

Independent testing of the fix of OP56.

## Symptom

With 600 ms more for each sync of the leader, 0 of 12 polls named it.

## Cause

Nothing measured the leader. Before OP56, it was named only if a request happened to time out.

## Fix

If a linearizable read of the leader takes over 0.4 s, the status samples that member's own metric of its syncs for 1 s. With a mean of 0.4 s or more,
the leader is unhealthy: 12 of 12 polls name it. The read alone is no evidence, since slow followers delay it too.

## Cost

One more read for each status, and 1 s after a slow one. `down --if-safe` refuses to stop a follower beside such a leader.

## Test

`test_status_names_a_leader_with_a_slow_disk` in `tests/operations/test_stop_checks.py`.
