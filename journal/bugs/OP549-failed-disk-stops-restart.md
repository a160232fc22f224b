# OP549: one machine's failed disk keeps a cluster of one host stopped

## Found by

Independent testing of the operator's tools.

## Symptom

Its node exited, and each `up` stopped all other processes.

## Cause

The guard stopped the host after any failure.

## Fix

If another node serves, a failed restart still exits with 1, but leaves the cluster running.

## Cost

Such a start can take its whole timeout to fail.

## Test

`test_restart_keeps_the_machines_beside_one_that_exits` in `tests/operations/test_launch_guard.py`.
