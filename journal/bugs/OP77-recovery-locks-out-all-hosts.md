# OP77: after `recover` from a member that missed a change of settings, no host starts

## Found by

Independent testing of the fix of OP75.

## Symptom

All hosts had equal, current settings, and each logged that they differ from the cluster's.

## Cause

The recovery had reverted the record with which OP75 compares them.

## Fix

`recover` marks the record until the next root writes it, and existing directories are not compared with a marked one. Deleting it would let the new
directories of the two lost hosts restore their first settings (OP43).

## Cost

At the first start after a recovery, a directory from an old backup is detected only as in OP101.

## Test

`test_hosts_start_although_the_survivor_missed_a_change_of_settings` in `tests/etcd/test_etcd_recovery.py`.
