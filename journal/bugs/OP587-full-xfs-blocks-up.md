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

None in the suite, since it needs `mkfs.xfs`. The reproduction on a loop device was rerun.
