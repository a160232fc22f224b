# OP1042: after `recover`, `drain --host` of the dead host is refused

## Found by

Independent testing of the operator's tools, on real processes.

## Symptom

The first of two hosts was lost. After the recovery on the second, the drain failed with "etcd would lose its quorum", so no durable step committed.

## Cause

The check assumed three members, but the recovered etcd has one.

## Fix

A host none of whose members is in etcd's list holds no quorum.

## Cost

Two requests to etcd before a refusal.

## Test

`test_dead_host_whose_members_a_recovery_has_removed_can_be_drained` in `tests/etcd/test_recovery_branches.py`.
