# PL1093: running steps count twice against a placement

## Found by

A test of this release's fix, on real processes.

## Symptom

Beside steps of 49 MB on a node with 120 MiB to spare, 15 of 16 requests for a placement of 256 KB were refused.

## Cause

The fix of [PL1091](PL1091-placement-reservation-fails-steps.md) compared the peak of the steps' reservations with the present free memory, which the running step had already lowered.

## Fix

It compares them with the memory that was free at their admission.

## Test

`MemoryAdmissionTest.RunningStepCountsOnceAgainstAPlacement`.
