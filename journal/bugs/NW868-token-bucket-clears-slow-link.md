# NW868: probes clear a slow link behind a token bucket

**Open.**

## Found by

Independent testing of the fix of NW411, on real processes in network namespaces.

## Symptom

A link at 10% with a bucket of 200 kB gets its full share again in 4 to 6 of 29 steps.

## Cause

As read from the code: a probe has 0.2 s of the measured rate, which the bucket passes at once. The attempts are in [the entry on slow links](../slow-links-without-a-rate.md).

## Test

`RateEstimatorTest.SlowLinkStaysDegradedAlthoughItsTokenBucketPassesTheProbes`, an expected failure.
