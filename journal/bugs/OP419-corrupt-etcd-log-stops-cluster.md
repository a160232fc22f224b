# OP419: one corrupt etcd log stops a cluster of one host

## Found by

A script for a reported fault.

## Symptom

`up` exited with etcd's JSON and no remedy, and stopped the two intact members and all nodes.

## Cause

The exit of any local member failed the start.

## Fix

A failed restart leaves a cluster running if that serves ([OP549](OP549-failed-disk-stops-restart.md)). The message has the command that repairs the member.

## Cost

None.

## Test

`test_one_host_starts_beside_a_member_with_a_corrupt_log` in `tests/etcd/test_etcd_corruption.py`.
