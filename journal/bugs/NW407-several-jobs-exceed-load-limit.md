# NW407: a job for each rank exceeds the load limit

## Found by

A test of link loads on real processes.

## Symptom

With a job for each of 27 ranks, the load ratio is 1.4 to 1.8. One job with the same tokens has about 0.9.

## Cause

A `StepController` sees one job's step, but its result replaces the layer's prices for all jobs. Prices for one source balance that source's links, and not those of the hot machines.

## Fix

All concurrent steps of a layer share one round of price updates, and their sources pace them together. The case has 0.89, and one job 0.85. See [the design](../routing-layer-demand.md).

## Cost

The routers' messages changed. A long step can take up to three times its equal share of the links while others of its layer run.

## Test

`AdaptivePolicyTest.ConcurrentJobsLoadTheLinksLikeOneJob`. `tests/network/test_load_limit.py` has the case on real processes.
