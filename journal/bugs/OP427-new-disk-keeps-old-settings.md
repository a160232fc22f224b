# OP427: a host with a new disk keeps outdated settings

## Found by

Independent testing under packet loss.

## Symptom

After one lost request, the first `up` adopted no settings, and no later one joined the cluster.

## Cause

Only a new directory adopted them.

## Fix

Each `up` of a stopped host does so, until a node has served or the operator has chosen a setting.

## Cost

One read at such a start.

## Test

`test_directory_adopts_the_settings_once_etcd_answers` in `tests/etcd/test_etcd_health.py`.
