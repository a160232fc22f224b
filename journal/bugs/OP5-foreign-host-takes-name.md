# OP5: a second cluster's `up` replaces hosts of the first

## Found by

Independent testing of the operator's tools.

## Symptom

With the same credentials and ports, the failing `up` of a second cluster marked running hosts of the first as replaced, for good.

## Cause

A new directory published its address before any check, and etcd knew neither the settings nor the names of the hosts.

## Fix

Each root writes both to the key `settings`. A new directory is checked against it, and publishes only after the checks of ports and resources. The message on a replaced host says how to undo that. The check waits 3 s for etcd in place of 0.4 s, which a round trip of 300 ms exceeded.

## Cost

A new key, whose absence admits any host.

## Test

`test_host_that_cannot_join_takes_no_name` in `tests/operations/test_spares.py`.
