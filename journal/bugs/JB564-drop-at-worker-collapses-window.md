# JB564: a drop at a worker collapses the sources' windows

## Found by

A review of the memory bounds, and then a test on real processes under a limit on their address space.

## Symptom

On a host with 27 machines, a worker with 400 to 2,000 MiB to spare needed over 20 expert calls for a step of 31 MiB, which timed out. Release 0.5.0 needed 3.

## Cause

- The worker divided every limit among the host's machines, also a limit that applied only to its own process.
- A worker's buffer stays full for a whole expert call. The retries halved the window down to one token meanwhile, and it then grew by one token for each call.

## Fix

- `MeasureMemoryShare` divides the host's memory among all workers, a control group's among as many as the group has processes, and a resource limit not at all.
- The first result after a series of drops restores the window that the first drop left. The drops still shrink it until then, since tokens that displace each other produce no result. A window above 16 tokens grows by a sixteenth for each round trip.

The step now takes 4 calls and 1.8 s.

## Cost

A worker on a host with several machines measures its memory twice. A window that grows faster reaches a full buffer more often; that was not measured.

## Test

`test_worker_does_not_divide_its_own_limit_among_the_machines` in `tests/client/test_client_limits.py`, `SendWindowTest`, and `MemoryUsageTest.ResourceLimitIsNotShared`.
