# OP583: the first `up` after `recover` advises deleting data that was not imported

## Found by

A test of the fix of OP11 that followed each message's advice.

## Symptom

A step that only the old member knew lost its outcome.

## Cause

The message for an old member that runs at the first start predated the import.

## Fix

It says to keep that data.

## Cost

None.

## Test

The message is asserted in `tests/etcd/test_etcd_recovery.py`.
