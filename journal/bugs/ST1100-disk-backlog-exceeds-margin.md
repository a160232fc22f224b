# ST1100: a disk's backlog exceeds the memory that admissions leave

## Found by

`check-history limits`, the seeded run under limits.

## Symptom

Seed 2 ended a holder in three of three runs of the tool. It had 12 MiB free beside its clients' rings.

## Cause

A node needs 8 MiB for its disk's backlog to start, but rings and batches could take that memory afterwards. Backups that arrived before the store had reached the epoch, or before the node's thread had taken a data thread's blocks, were bounded only by a window for each source.

## Fix

The backlog has a buffer's limit, and begins at 512 KiB without memory. The other two drop rows as a relay does. Keeping the start's 24 MiB free instead would refuse every step of a node at its lowest limit.

## Cost

With under about 32 MiB free, fewer writes wait for the device.

## Test

Seed 2 of `test_no_process_exits_at_the_lowest_limits` has the workload, but with its three faults it also passed once before the fix. The simulator's seeds without spare memory reach the two drops.
