# OP58: `up` refuses what `down --remove` leaves at a mount point

## Found by

Independent testing of the fix of OP52.

## Symptom

With a mount point at `etcd/2/data`, the first command failed with "is stale" after a successful `down --remove`.

## Cause

The removal leaves a mount point and its ancestors, and `up` tested only whether `etcd` or `machines` exists. Behind that refusal, a new member
failed to rename its marker `is_new` into the mounted directory.

## Fix

Only a file makes a directory stale. The marker is copied durably, and then deleted.

## Cost

A few more syncs at a member's first start.

## Test

`test_removal_empties_the_mount_points` in `tests/storage/test_mount_points.py`.
