# OP542: `drain` calls the hosts of two etcd members safe to stop

## Found by

Independent testing of the operator's tools.

## Symptom

Both commands exited with 0, and no step committed once both hosts had stopped.

## Cause

The check of the quorum counted the members of hosts that were already drained.

## Fix

A member does not count if all machines of its host are drained. A host without machines has no drained state, so its member still counts.

## Cost

None.

## Test

`test_drain_counts_no_member_of_a_drained_host` in `tests/etcd/test_etcd_health.py`.
