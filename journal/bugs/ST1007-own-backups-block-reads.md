# ST1007: a node's own backups block all its reads

## Found by

A test of this release's fix, on real processes.

## Symptom

With 80 MiB to spare, no fetch or repair started while a durable job ran.

## Cause

The first fix of [JB844](JB844-concurrent-fetches-kill-holders.md) counted the node's own queued backups against the limit of its reads.

## Fix

The link queues no longer count against reads. A full one drops the rows instead.

## Test

`RowLimitTest.BoundsTheSender`.
