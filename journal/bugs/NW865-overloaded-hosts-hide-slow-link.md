# NW865: overloaded hosts hide a slow unlimited link

**Fixed for steps of about 0.3 s or more; open for shorter ones.**

## Found by

Independent testing of the fix of NW411, on real processes in network namespaces.

## Symptom

On hosts that lack CPU time, a cable at 10% of 400 Mbit/s kept its whole share for 12 steps, in 3 of 3 runs.

## Cause

Healthy links had about one stall a second, which looked like a backlog of 25 to 80 Mbit/s and became the reference. The slow link had 25 times as many samples.

## Fix

A link state says which backlogs are *steady*: three samples in a row have a fifth of the link's bytes. Once a link's own backlog has been steady for 0.3 s, and while it is degraded, only steady peers excuse it. The cable was drained within two steps in 6 of 6 runs. The options are in [the entry on slow links](../slow-links-without-a-rate.md#stalls-of-overloaded-hosts).

Shorter steps must add up to that time, so they need more than two. A link also stays unnoticed while the CPUs keep all links of its machine below four times its rate. `--link-rate` has neither limit.

## Cost

One more byte in a link state, and a flood when a backlog becomes steady or has not been for 3 s.

## Test

`LinkComparatorTest.OnlySteadyBacklogsOfPeersExcuseALastingOne` and `PeerRateTest.IsolatedStallsGiveNoSteadyRate`. `LinkComparatorTest.FindsSlowLinkWithinTwoShortStepsBesideStallsOfItsPeers` is an expected failure.
