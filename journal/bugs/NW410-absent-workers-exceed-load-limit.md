# NW410: replicas without a worker exceed the load limit

## Found by

A test of link loads on real processes.

## Symptom

If each expert has a second replica whose worker is absent, the load ratio is 1.4 to 2.0 instead of 0.85.

## Cause

Sources avoid absent workers, but `PriceSolver::AddSource` does not. Its prices are for traffic that is split over both replicas.

## Fix

Samples name their avoided hosts. The solver, both estimates and the rotation of ports take their hosts from the function that routes use. The case has 0.86 against 0.85. See [the design](../routing-layer-demand.md).

## Cost

The set of those hosts, once in each request or report.

## Test

`AdaptivePolicyTest.AvoidedReplicasLoadTheLinksLikeAbsentOnes`. `tests/network/test_load_limit.py` has the case on real processes.
