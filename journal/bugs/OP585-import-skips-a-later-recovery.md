# OP585: the import skips a member whose recovery has higher numbers

## Found by

A test of the fix of OP11 with a missed recovery.

## Symptom

`up` copied no outcome, and said to delete the only member that knew a step.

## Cause

Only the ranges that the recovered cluster had skipped were read.

## Fix

The import fails for such a member, and says to repeat `recover` first.

## Cost

None.

## Test

`test_member_whose_recovery_has_higher_numbers_keeps_its_data` in `tests/etcd/test_recovery_branches.py`.
