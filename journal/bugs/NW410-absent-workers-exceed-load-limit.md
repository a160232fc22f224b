# NW410: replicas without a worker exceed the load limit

**Open.**

## Found by

A test of link loads on real processes.

## Symptom

If each expert has a second replica whose worker is absent, the load ratio is 1.4 to 2.0 instead of 0.85.

## Cause

As read from the code: sources avoid absent workers, but `PriceSolver::AddSource` does not. Its prices are for traffic that is split over both replicas.

## Test

`test_unusable_replicas_keep_the_load_limit[absent_workers]` in `tests/network/test_open_routing_bugs.py`, an expected failure.
