# OP91: an etcd member counts as healthy without its database, or directly after a deletion

## Found by

Reading the fix of OP76; reproduced on real processes.

## Symptom

A member whose `snap/db` was deleted stayed healthy. An `up` directly after the deletion of `etcd/0/data` started nothing and exited with 0.

## Cause

The member's watchdog checked only the log, and `up` relied on that periodic check.

## Fix

The watchdog also checks the database, and logs why the member stops. `up` itself ends a member that serves without a log, and starts its successor.

## Cost

None.

## Test

`tests/etcd/test_etcd_data_loss.py`.
