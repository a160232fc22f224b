# OP26: a read error makes an etcd member delete its data

## Found by

Review of the code.

## Symptom

A member whose log directory could not be listed deleted its data and joined anew.

## Cause

`HasEtcdData` ignored all errors.

## Fix

It throws unless the directory is absent.

## Cost

None.

## Test

`test_member_keeps_data_that_it_cannot_list` in `tests/operations/test_state_directory.py`.
