# ST1051: two slow holders are never replaced

## Found by

A test on real processes with throttled disks.

## Symptom

Both first holders of a rank wrote 1 MiB/s. Each step took 8 s, although six other disks were fast.

## Cause

Without a confirmed holder, one was overdue only after 2 s without a completed write, so that a saturated shared device got no further copy. It was the limit that [ST46](ST46-stalled-part-blocks-steps.md) had left.

## Fix

After a wait of 2 s, a holder's longest time without a write counts, from 200 ms on. A candidate gets the copy if its probe has taken a 64th of that, which an idle machine on the same device cannot. [Measurements](../slow-disks.md#holders-that-are-slow-together).

## Cost

A few probes for each backup that waits over 2 s on a saturated device.

## Test

`OverdueHolderTest.SlowHoldersThatKeepCompletingWritesAreReplacedByIdleDisks`, and `HoldersThatKeepCompletingWritesOnASaturatedDiskAreNotReplaced`.
