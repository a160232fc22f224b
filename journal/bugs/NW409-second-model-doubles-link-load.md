# NW409: an idle second model doubles the dispatch traffic

**Open.**

## Found by

A test of link loads on real processes.

## Symptom

Beside idle workers of another model, the load ratio is about 1.8 instead of 0.85.

## Cause

As read from the code: a source does not know which hosts have its job's model (`OneCallSource::ConstrainRound`). One answer of another model discards the whole attempt, and the token is sent again without prices.

## Test

`test_unusable_replicas_keep_the_load_limit[second_model]` in `tests/network/test_open_routing_bugs.py`, an expected failure.
