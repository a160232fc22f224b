# OP1047: `up --min-replicas 2` on a stopped cluster silently accepts one replica

## Found by

Independent testing of the operator's tools, on real processes.

## Symptom

The command succeeded without a message, although the manual said that it rejects such a placement.

## Cause

The placement in use is in etcd, so only a new cluster's is checked before the start.

## Fix

If the flag raises the minimum, `up` checks the placement once the cluster serves, and exits with 1 and the remedy. The cluster keeps running, since only then can it get another placement.

## Cost

One request. `up --no-wait` cannot check it.

## Test

`test_up_rejects_a_placement_below_a_raised_minimum` in `tests/operations/test_cluster_lifecycle.py`.
