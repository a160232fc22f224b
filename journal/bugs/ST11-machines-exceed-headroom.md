# ST11: machines on one file system take the headroom together

## Found by

Independent testing of the storage.

## Symptom

Eight machines left 22 MiB of a file system free, where 32 were promised.

## Cause

Each node read the free space once and allocated afterwards, so all counted the same bytes. An append without a reservation also took a full segment
from the headroom.

## Fix

The disk's thread grows a file in parts of 1/1,024 of the free space, at least 256 KiB, reads the free space after each, and removes the file if it
has passed the limit. An append takes only what it needs when space is short. A lock on the file system would let a paused node block all others.

## Cost

More system calls for each new file when less than 16 GiB are free.

## Test

`test_machines_on_one_disk_leave_its_headroom`.
