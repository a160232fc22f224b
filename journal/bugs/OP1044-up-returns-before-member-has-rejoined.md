# OP1044: `up` on a host without machines returns before its etcd member has rejoined

## Found by

Independent testing of the operator's tools, on real processes.

## Symptom

The documented repair of a member ran on three such hosts, each after the previous exit code 0. It deleted the data of all members.

## Cause

Such a host did not wait for etcd, since the other hosts may start later.

## Fix

In an existing cluster, it waits until each member that had no data is healthy, and fails at the timeout.

## Cost

Such an `up` takes several seconds, and needs both other members.

## Test

`test_host_without_machines_waits_until_its_member_has_rejoined` in `tests/etcd/test_etcd_data_loss.py`.
