# OP39: `status` calls a healthy host without machines stopped

## Found by

Independent testing of the operator's tools.

## Symptom

It exited with 3, raised a permanent alert, and hid the problems of etcd.

## Cause

No running node meant a stopped host.

## Fix

Such a host has the state `etcd_only`, with the health and problems of etcd. Commands that need the root say that they must run on another host.

## Cost

None.

## Test

`test_status_of_a_host_without_machines_is_that_of_etcd` in `tests/operations/test_spares.py`.
