# OP27: a killed `recover` cannot be repeated

## Found by

Review of the code.

## Symptom

The repeated command refused, because the member "runs".

## Cause

The isolated etcd process outlived the command.

## Fix

It ends with its parent, and a repeated command waits for that.

## Cost

None.

## Test

`test_killed_recovery_can_be_repeated` in `tests/etcd/test_etcd_recovery.py`.
