# ST403: a disk stall kills a holder

## Found by

Independent testing under memory limits, with real processes.

## Symptom

A holder's disk stalled for 3 s during a copy of 270 MiB, and the holder exited with `std::bad_alloc`.

## Cause

Rows arrived at the link's speed, and the queue of the writing thread had no bound.

## Fix

A holder withholds its credit while its disk has a backlog; see [flow control](../backup-flow-control.md).

## Cost

See there.

## Test

`FlowControlTest.StalledDiskGetsOneWindowOfManyBackups` and `FlowControlTest.HolderThatWithholdsItsCreditIsReplaced`.
