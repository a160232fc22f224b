# JB424: the kernel kills a worker for another job's step

## Found by

A load test of a worker in a memory control group of 150 MiB.

## Symptom

A step of 47 MiB got the worker killed. No allocation failed, and the refusal did not mention memory.

## Cause

A worker queued and batched all requests that arrived.

## Fix

`RequestBudget` counts four rows for each slot from its arrival to its reply, with the [limit of the nodes' buffers](../memory-bounds.md). The workers of a host divide it.
Further requests are answered as dropped, and return. Large mappings and the rings are sized against the available memory too. The same step peaked at 30 MiB, and was acknowledged.

## Cost

A measurement of the free memory about once a second while requests arrive. What the expert function allocates itself is not counted.

## Test

`test_worker_survives_large_step_of_another_job` in `tests/client/test_client_limits.py`.
