# OP587: `up` fails on a full XFS

## Found by

A test of the fix of OP414 on a loop device.

## Symptom

`up` could not create `commands.lock`, so the cluster stayed stopped.

## Cause

The lock became a file, which is created before the start reserve is released, and XFS needs free blocks for an empty file.

## Fix

The reserve is released if that creation lacks space.

## Cost

None.

## Test

`test_up_creates_its_lock_on_a_full_disk` in `tests/operations/test_cluster_lifecycle.py` injects the error with strace. The reproduction on XFS was rerun by hand.
