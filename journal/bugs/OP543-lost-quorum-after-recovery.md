# OP543: `status` reports a lost quorum after a recovery

## Found by

Independent testing of the operator's tools.

## Symptom

etcd had one member and steps committed, but `status --check` reported no quorum.

## Cause

It compared the unhealthy members with a fixed three.

## Fix

A healthy member has completed a write ([OP405](OP405-healthy-with-hung-etcd-disks.md)), so one proves a quorum. The others are reported as `etcd_member`.

## Cost

None.

## Test

`test_recovered_member_alone_is_a_quorum` in `tests/etcd/test_etcd_health.py`.
