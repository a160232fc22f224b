# OP19: `up` leaves the state directory writable by its group

## Found by

Independent testing of inputs and limits.

## Symptom

In a non-empty directory of mode 0775, another member of the group replaced the credentials.

## Cause

`LockStateDirectory` set the mode only of an empty directory, and refused only one that all can write.

## Fix

It removes the write permission of the group. A refusal would lock out existing clusters.

## Cost

None.

## Test

`test_up_withdraws_the_write_access_of_the_group` in `tests/operations/test_state_directory.py`.
