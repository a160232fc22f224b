# OP1210: a drain fills a file system that its machines share with the others

## Found by

An independent test of the fix of [OP1059](OP1059-drain-fills-disks-and-stops-steps.md), on real processes.

## Symptom

On one host with an 80% full disk, the drain of two of four machines filled it and was reverted. Before that fix, the usage did not grow.

## Cause

Drained machines kept all their copies, so a repair freed nothing.

## Fix

They keep them only if no member in service shares their file system.

## Test

`SurplusTest.FetchFollowsACopyThatMovesDuringItsDownload` requires the removal on a shared file system, and OP1059's test requires the copies to stay on a separate one.
