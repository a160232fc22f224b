# OP13: a host without machines misses the move of a member

## Found by

Independent testing of the operator's tools.

## Symptom

It looked for the member at the old address, saw no quorum, and let `down --if-safe` take the real one.

## Cause

Only nodes followed the records. See also OP12.

## Fix

On such a host, a child of the etcd member runs the `DeploymentWatcher`, and ends with its parent. `status` and `rotate` there thus have current addresses too.

## Cost

One more process on such a host.

## Test

`test_host_without_machines_learns_of_a_move` in `tests/operations/test_spares.py`.
