# PL1091: the reservation for a placement fails steps

## Found by

A test of this release's fix, on real processes.

## Symptom

Nodes with 96 MiB to spare ran steps of 33 MB. All failed while a placement of 2 MB waited for its turn.

## Cause

The [admission of a placement](PL404-repair-of-large-placement-ends-roots.md) considered only the steps of that moment, so it took precedence over the next ones.

## Fix

A placement must also have fit beside the steps of the last 30 to 60 s. It uses the reservation for snapshots, and so does a client's copy.

## Test

`MemoryAdmissionTest.RecentStepsHavePrecedenceOverAPlacement`.
