# OP62: an upgraded host without an etcd member takes the id of a second cluster

## Found by

Independent testing of the fix of OP50.

## Symptom

Two members lost their disks at the stop for the upgrade, and created a second cluster. After its removal and `recover`, `up` on a host with intact data
failed with "etcd holds another cluster".

## Cause

A directory of version 0.3.0 has no id. Without a member's log, it saves that of the first quorum that answers, although its nodes refuse that cluster.

## Fix

An existing directory with machines, but without a member or an id, saves the id only once a node has served. That shows that etcd holds the cluster
of its data.

## Cost

Until then, the host exchanges addresses with any cluster that has its credentials, as under version 0.3.0.

## Test

`test_upgraded_host_without_a_member_rejoins_after_a_second_cluster` in `tests/etcd/test_etcd_recovery.py`.
