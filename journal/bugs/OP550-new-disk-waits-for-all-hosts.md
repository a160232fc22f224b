# OP550: `up` of a new directory fails while another host is down

## Found by

Independent testing of the operator's tools.

## Symptom

The host served, but `up` waited for 120 s and exited with 1.

## Cause

Every new directory waited for all machines, as at the creation of the cluster.

## Fix

Without `--create`, a directory that has found a running cluster waits as a restart does, and warns of the missing hosts.

## Cost

None.

## Test

`test_host_with_a_new_disk_starts_while_another_is_down` in `tests/operations/test_launch_guard.py`.
