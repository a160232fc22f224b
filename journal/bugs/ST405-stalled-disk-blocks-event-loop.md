# ST405: one stalled disk and one late sync stop all steps for 30 s

## Found by

Independent testing of the storage, with real processes.

## Symptom

One of three disks was stalled, and one sync of another took 0.5 s. The stalled machine blocked its event loop until it was evicted.

## Cause

With only slow disks left, the source chose the nearest, and that holder waited for a new file on its event loop without a limit. Any other holder waited there for up to 2 s.

## Fix

No copy blocks: it holds its rows until the file exists, which the [flow control](../backup-flow-control.md) bounds, and can be replaced meanwhile. A stalled disk says so, and is asked again only after all other slow ones.

## Cost

Rows that arrive before their file are copied once more.

## Test

`StalledDiskTest.LateSyncOfAnotherDiskDelaysOneStep` and `FlowControlTest.RepairPausesWhileItsTargetCreatesAFile`.
