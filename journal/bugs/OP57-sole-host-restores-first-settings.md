# OP57: a host with all machines restores its first settings

## Found by

Independent testing of the fix of OP55.

## Symptom

The only host with machines lost its disk, and repeated its first command before etcd ran. It served with the first `--retain-steps`, without a
warning, and 42 of 50 later results expired.

## Cause

OP55's fix exempted such a host from the check of a new directory. That protected the earlier results only.

## Fix

Each new directory with machines is checked.

## Cost

If a setting changes at the same stop at which that host loses its disk, it needs `up --settings`, as its log says.

## Test

`test_host_with_all_machines_does_not_restore_the_first_retention` in `tests/operations/test_spares.py`.
