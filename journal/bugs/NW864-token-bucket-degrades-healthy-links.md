# NW864: equal unlimited links behind token buckets are degraded

## Found by

Independent testing of the fix of NW411, on real processes in network namespaces.

## Symptom

With buckets of 1 MB and one sender a step, up to 4 healthy links were degraded after half of the steps, for 2 to 7 s each.

## Cause

The machine's peak throughput was a bucket's burst, and a link that alone had a backlog had no peers. A trace showed no peer rate at all in 11 of 15 degradations.

## Fix

A slow link counts as degraded only once another link of its machine has carried a probe that no bucket of up to 1 s at the slow rate could pass. If two others are as slow instead, that rate is the machine's reference for [2 to 30 s](NW1228-common-rate-hides-slow-link.md). No link was degraded in 4 runs of 14 steps. The options are in [the entry on slow links](../slow-links-without-a-rate.md#token-buckets).

## Cost

A machine's first slow link is reported about 0.1 s later, and up to 0.5 s later without spare CPU time. In two runs of short steps, the second step after the fault took 0.09-0.11 s instead of 0.03-0.05 s. The probe has about 1.2 s of the slow rate.

A bucket of more than 1 s still degrades the link that empties it, which is then slower than its peers for as long.

## Test

`LinkComparatorTest.LinkThatAloneEmptiesItsTokenBucketIsHealthy`.
