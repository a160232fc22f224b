# OP547: `up --settings` without a host file prints a range error

## Found by

Independent testing of the operator's tools.

## Symptom

In a new directory, it printed `vector::_M_range_check`.

## Cause

It made a deployment of one host for settings that name several.

## Fix

It refuses, and names the missing flags.

## Cost

None.

## Test

`test_settings_of_several_hosts_need_a_host_file` in `tests/etcd/test_etcd_health.py`.
