# OP1054: `down --if-safe` counts a copy on a disk that is known to hang

## Found by

Independent testing of the operator's tools, on real processes.

## Symptom

One host's disk hung. `down --if-safe --remove` on the host with the other copies succeeded, and fetches then timed out.

## Cause

Trackers count each holder that is a member. The root used its list of stalled disks only for new copies.

## Fix

`down --if-safe` and `drain` refuse if the stalled disks and the stopped machines, without the drained ones, could hold all copies of a result.

## What remains

A node notices a hung or failed disk only when it writes, so an idle one can take up to 30 s.

## Cost

Beside a stalled disk, another host is safe to stop only after its drain.

## Test

`StopEffectsTest.CopyOnAStalledDiskMakesNoStopSafe`.
