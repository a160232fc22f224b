# JB1226: unused rings make a client refuse every step

## Found by

A test of the fix of JB1077 on real processes.

## Symptom

A process with 16 clients used 48 MiB of a limit of 400, and each step raised `MemoryError`.

## Cause

That fix reserved each whole output ring, and half as much again. A ring's pages are written only up to its longest backlog.

## Fix

The rings count only up to the bytes of the rows in use, and without headroom.

## Cost

See [JB1229](JB1229-kept-results-count-as-ring-backlog.md).

## Test

`test_unused_rings_leave_memory_for_small_steps` in `tests/client/test_client_limits.py`.
