# ST404: on a disk with sectors of 16 KiB, the first step ends every node

## Found by

A check of the code's assumptions about the kernel, with real processes.

## Symptom

`up` succeeded, and the first write failed with "Invalid argument".

## Cause

A successful `open` with `O_DIRECT` was taken as proof that an alignment of 4 KiB suffices.

## Fix

A file whose `STATX_DIOALIGN` exceeds 4 KiB uses the page cache, like one on a file system without direct I/O.

## Cost

One `statx` for each opened file. On such a disk, a write can share a sector with synced records, so their safety in a power loss rests on the sector's atomic write.

## Test

`test_results_are_stored_on_sectors_of_16_kib`, which needs root and a kernel that mounts such a device.
