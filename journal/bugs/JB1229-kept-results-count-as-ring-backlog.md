# JB1229: kept results count twice beside unused rings

## Found by

A test of the fix of JB1226 on real processes.

## Symptom

A process with many clients could keep 176 MiB of results instead of 300.

## Cause

All rows in use counted as a possible backlog of the rings, also those of finished steps.

## Fix

Only unwritten outputs and small ones count.

## Cost

Kept outputs below 128 KiB still count, since they are written at their allocation.

## Test

`test_unused_rings_leave_memory_for_small_steps` in `tests/client/test_client_limits.py`.
