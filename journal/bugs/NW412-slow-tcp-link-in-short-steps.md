# NW412: a slow TCP link keeps its traffic in short steps

## Found by

A test on real processes in network namespaces.

## Symptom

A link between hosts that `tc` limits to 10% keeps its traffic for 6 or more short steps instead of two.

## Cause

A sample needed 80 ms of one backlog, and three were needed. The end of a step discarded the partial one.

## Fix

`BacklogMeter` adds backlogs up, and a link that has seemed slow for 20 ms is probed; see [the entry on slow links](../slow-links-without-a-rate.md). The link was drained after one or two steps in 8 of 8 runs.

## Cost

The probe lengthens the first slow step from 0.12 s to 0.24-0.5 s.

## Test

`FindsSlowLinkWithinTwoShortSteps` and `BacklogsTooBriefForASampleAddUp` in `RateEstimatorTest`. Only `--runxfail` runs the case on real processes, in `tests/network/test_open_network_bugs.py`.
