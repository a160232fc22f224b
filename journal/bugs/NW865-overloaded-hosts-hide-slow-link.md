# NW865: overloaded hosts hide a slow unlimited link

**Open.**

## Found by

Independent testing of the fix of NW411, on real processes in network namespaces.

## Symptom

With data threads on hosts that lack CPU time, a cable at 10% of 400 Mbit/s is not degraded.

## Cause

A trace showed healthy links with backlogs of 30 to 100 Mbit/s, which become the reference. The attempts are in [the entry on slow links](../slow-links-without-a-rate.md).

## Test

`LinkComparatorTest.SlowLinkIsFoundAlthoughItsPeersReportSlowBacklogs`, an expected failure.
