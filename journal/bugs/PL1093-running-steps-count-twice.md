# PL1093: running steps count twice against a placement

## Found by

A test of this release's fix, on real processes.

## Symptom

Beside steps of 49 MB on a node with 120 MiB to spare, 15 of 16 requests for a placement of 256 KB were refused.

## Cause

The fix of [PL1091](PL1091-placement-reservation-fails-steps.md) compared the peak of the steps' reservations with the present free memory, which the running step had already lowered.

## Fix

A reservation counts the bytes that it has used, and the comparison subtracts them.

## Failed attempt

We first compared the peak with the memory that was free at its admission. The pools then still held the previous step's rows, so that figure ended just above the step's need, and most requests were still refused.

## Test

`MemoryAdmissionTest.RunningStepCountsOnceAgainstAPlacement`.
