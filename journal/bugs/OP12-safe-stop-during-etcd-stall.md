# OP12: `down --if-safe` stops a member while the quorum is stalled

## Found by

Independent testing of the operator's tools.

## Symptom

With one etcd member stopped and one paused, `--if-safe` stopped the third, and etcd had no quorum after the pause.

## Cause

`HoldsEtcdQuorum` took "no quorum seen" for "no quorum to lose". Likewise, `--if-safe --remove` checked nothing on a stopped host, and could delete a last copy.

## Fix

A host with a running member is safe to stop only if two members elsewhere are known to be healthy. `--if-safe --remove` refuses on a host whose nodes are stopped, and if a dead machine of the host may hold lost results.

## Cost

A plain `down` also warns on the last host of a cluster that is being stopped.

## Test

`test_stalled_member_does_not_make_the_last_one_safe_to_stop` and `test_stopped_host_is_not_safe_to_remove` in `tests/operations/test_stop_checks.py`.
