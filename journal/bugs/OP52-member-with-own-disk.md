# OP52: `recover`, a rejoin and `down --remove` fail at a mount point

## Found by

Independent testing of the operator's tools.

## Symptom

With a file system at `etcd/N` or `etcd/N/data`, they failed with "Invalid cross-device link" or "Device or resource busy".

## Cause

`recover` exchanged `data` with a copy outside the member's directory, and the others deleted the mount point itself.

## Fix

The copy is in `data/recovery`, and replaces `data/member`. Deletions empty a mount point and leave it.

## Cost

`recover` needs the space for its copy on the member's disk.

## Test

`tests/storage/test_mount_points.py`.
