# NW412: a slow TCP link keeps its traffic in short steps

**Open.**

## Found by

A test on real processes in network namespaces.

## Symptom

A link between hosts that `tc` limits to 10% keeps its traffic for 6 or more short steps instead of two.

## Cause

As read from the code: `RateEstimator` needs three low samples, each from 80 ms of uninterrupted backlog. The end of a step discards the partial sample.

## Test

`test_traffic_leaves_a_slow_tcp_link_within_two_short_steps` in `tests/network/test_open_network_bugs.py`, an expected failure. Only `--runxfail` runs it.
