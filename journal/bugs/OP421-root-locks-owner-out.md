# OP421: root's `hulmesh node` locks the owner out

## Found by

Independent testing of the guards and permissions.

## Symptom

It left root's sockets and pid files in another user's directory, and that user's `up` then failed.

## Cause

`node` and `etcd` did not check the owner, unlike the other commands that write there.

## Fix

Both do so before they write any file.

## Cost

A service must run as the directory's owner.

## Test

`test_root_starts_no_process_in_directory_of_another_user` in `tests/operations/test_owner_rights.py`.
