# NW411: a slow link is never avoided without a link rate

**Open.**

## Found by

A test on real processes in network namespaces.

## Symptom

With the defaults of several hosts, a link at 10% of its rate keeps about half of a machine's bytes.

## Cause

As read from the code: several hosts default to unlimited links, and `LinkMonitor` uses a measured rate only as a fraction of a finite `--link-rate`.

## Test

`test_traffic_leaves_a_slow_link_without_a_link_rate` in `tests/network/test_open_network_bugs.py`, an expected failure. Only `--runxfail` runs it.
