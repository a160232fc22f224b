# OP101: after `recover`, directories from backups lower `--retain-steps`

## Found by

Independent testing of the operator's tools.

## Symptom

Two hosts were restored from before a change to `--retain-steps 1000`, and the third ran `recover`. They served with the old value, and 92 of 100 results expired.

## Cause

OP77's fix compared no setting with a recovered record, which reopened OP75.

## Fix

A recovered record still keeps a host from the root if that has fewer copies, a shorter retention or no `--fsync`, without the flag.

## Cost

If the recovered member had missed the lowering of such a setting, the hosts need its flag once more. Their logs say so.

## Test

`test_directories_from_backups_do_not_lower_the_retention` in `tests/etcd/test_etcd_recovery.py`.
