# OP79: `drain` fails for machines that were drained and then stopped

## Found by

Independent testing of the fix of OP69.

## Symptom

`drain --machines 6-7` succeeded, and both stopped. Its repetition exited with 1: they "may have all --copies=2 of unclaimed results". Nothing is lost.

## Cause

OP69 counts all absent machines, and the log does not say whether a machine's drain had finished before it left.

## Fix

The log records the end of each repair (OP69), and `drain` waits for that record. A machine that was drained by then has no needed copy, unless
fewer than `--copies` members have been in service since.

## Cost

`drain` waits for one more transaction of etcd.

## Test

`test_drain_can_be_repeated_after_the_machines_have_stopped` in `tests/operations/test_drain_safety.py`, and `SoleHoldersTest`.
