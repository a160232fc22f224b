# NW407: a job for each rank exceeds the load limit

**Open.**

## Found by

A test of link loads on real processes.

## Symptom

With a job for each of 27 ranks, the load ratio is 1.4 to 1.8. One job with the same tokens has about 0.9.

## Cause

As read from the code: a `StepController` sees one job's step, but its result replaces the layer's prices for all jobs. Prices for one source balance that source's links, and not those of the hot machines.

## Test

`test_one_job_for_each_rank_meets_the_load_limit` in `tests/network/test_open_routing_bugs.py`, an expected failure.
