# ST15: repairs wait for a stalled disk that the status does not name

## Found by

Independent testing of the storage.

## Symptom

Results kept one copy for as long as the target's disk was stalled, and `slow_disks` was empty.

## Cause

A repair had no timeout, for its target or its source, and only backups measured syncs.

## Fix

A target answers that it is slow once a sync has lasted 2 s, keeps its copy, and reports it when it is synced. The tracker selects another target with
twice the timeout, so equally slow disks make few surplus copies. A slow source is left as in a fetch. Each machine also reports its own sync of 2 s
in the status, without refusing copies for it.

## Cost

A few surplus copies on slow disks.

## Test

`DiskFaultTest.RepairLeavesATargetWhoseSyncIsStalledAndTheStatusNamesIt`, `RepairCompletesOnDisksThatAreAllSlow` and
`RepairLeavesASourceWhoseDiskIsStalled`.
