# NW864: equal unlimited links behind token buckets are degraded

**Open.**

## Found by

Independent testing of the fix of NW411, on real processes in network namespaces.

## Symptom

With buckets of 1 MB and one sender a step, up to 3 healthy links are degraded after most steps. The fix of NW411 caused this; it stays, since a slow link that is never found costs more.

## Cause

As read from the code: the machine's peak throughput is a bucket's burst, and a link that alone has a backlog has no peers. The attempts are in [the entry on slow links](../slow-links-without-a-rate.md).

## Test

`RateEstimatorTest.LinkThatAloneEmptiesItsTokenBucketIsHealthy`, an expected failure.
