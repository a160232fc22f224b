# ST3: an unsynced repair copy counts after an epoch change

## Found by

Independent testing of the storage.

## Symptom

While a repair's target had a stalled disk, a new epoch made the status show no under-replicated result. After a restart and the loss of one disk,
results were lost.

## Cause

A repair added its copy to the catalog before the sync, and the inventories of the next epoch reported the whole catalog.

## Fix

A copy remembers the sync that covers its seal. Inventories leave out unsynced copies, and a further one reports each after its sync. Delaying the
whole inventory instead would let one stalled disk block all repairs.

## Cost

None.

## Test

`DiskFaultTest.UnsyncedRepairCopyCountsInTheNextEpochOnlyAfterItsSync`.
