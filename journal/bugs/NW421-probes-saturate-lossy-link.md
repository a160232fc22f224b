# NW421: probes saturate a lossy link that is far below `--link-rate`

**Open.**

## Found by

A test on real processes in network namespaces.

## Symptom

With `--link-rate 100Gbit`, a round trip of 100 ms and 5% loss, steps take about 40 s instead of 7 s.

## Cause

As read from the code: `RateEstimator::ComputeFraction` never returns less than 1%, and the probes and the kernel's queue are sized by that estimate. Each record then waits behind padding.

## Test

`test_probes_of_lossy_links_with_a_high_rate_fail_no_step` in `tests/network/test_open_network_bugs.py`, an expected failure. Only `--runxfail` runs it.
