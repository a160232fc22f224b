# NW409: an idle second model doubles the dispatch traffic

## Found by

A test of link loads on real processes.

## Symptom

Beside idle workers of another model, the load ratio is about 1.8 instead of 0.85.

## Cause

A source does not know which hosts have its job's model (`OneCallSource::ConstrainRound`). One answer of another model discards the whole attempt, and the token is sent again without prices.

## Fix

A source avoids the hosts whose recorded worker has another model, in first attempts, retries and hedges. The case has 0.85, as without that model. See [the design](../routing-layer-demand.md).

## Cost

One pass over the machines for each batch.

## Test

`OneCallSourceTest.FirstAttemptAvoidsTheNearerHostOfAnotherModel`, and `test_verifies_random_jobs_beside_another_model` in `tests/tools/test_bench.py`. `tests/network/test_load_limit.py` has the case on real processes.
