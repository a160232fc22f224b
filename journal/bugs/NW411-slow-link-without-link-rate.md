# NW411: a slow link is never avoided without a link rate

**Fixed, apart from NW865.**

## Found by

A test on real processes in network namespaces.

## Symptom

With the defaults of several hosts, a link at 10% of its rate keeps about half of a machine's bytes.

## Cause

Several hosts default to unlimited links, and a measured rate counted only as a fraction of a finite `--link-rate`.

## Fix

An unlimited TCP link is compared with its machine's highest throughput, and with the backlogs of its peers; see [the entry on slow links](../slow-links-without-a-rate.md), which also lists the cases that remain.

## Cost

Each TCP link's counters are read up to once a millisecond. Link states carry the rates of backlogs.

## Test

`UnlimitedLinkIsMeasuredAgainstWhatItHasCarried` in `RateEstimatorTest`, and `PeerRateTest`. Only `--runxfail` runs the case on real processes, in `tests/network/test_open_network_bugs.py`.
