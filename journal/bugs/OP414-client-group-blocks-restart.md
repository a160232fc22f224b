# OP414: a lock of the client group blocks a restart

## Found by

Independent testing of the guards and permissions.

## Symptom

A read lock on a dead node's `pid.lock`, or `flock` on its directory, made `up` fail or wait.

## Cause

Any lock counted as that of a live process, and commands locked directories that the group can open. The state directory itself had the same flaw.

## Fix

Only a write lock counts, and it is taken before the file becomes readable. Commands lock the files `commands.lock` and `pid.claim`, which only the owner can open.

## Cost

One empty file for each process. A command of an earlier release does not exclude one of this release.

## Test

`test_locks_of_client_group_block_no_restart` in `tests/operations/test_owner_rights.py`.
