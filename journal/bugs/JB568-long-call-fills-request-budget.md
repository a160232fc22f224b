# JB568: the long calls of one job fill a worker's request budget

## Found by

A review of the memory bounds, and then a test on real processes under a limit on their address space.

## Symptom

A worker with `expert_concurrency=64` and 300 MiB to spare had 23 MiB of one job's rows in long calls. Another job's step of 4 tokens timed out, although calls were free. Release 0.5.0 needed 0.01 s.

## Cause

As in [JB560](JB560-held-sums-starve-other-jobs.md), the limit and its minimum were common to all jobs, in the worker and for the node's open requests.

## Fix

In both, each job has the minimum, and may use an equal share of the limit when the limit is reached.

## Cost

A worker may hold about 256 KiB more for each job, and the shares beyond its limit. It takes a mutex for each set of requests, and a node looks up the job for each request. The time was not measured.

## Test

`test_requests_in_long_calls_stop_no_other_job` in `tests/client/test_client_limits.py`.
