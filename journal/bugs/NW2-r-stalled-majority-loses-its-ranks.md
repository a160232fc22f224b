# NW2-r: a stalled majority loses its ranks to a minority

**A limit that no design removes.** The lasting outage is fixed.

## Found by

A review of the fix of [NW2](NW2-largest-side-below-half.md).

## Symptom

During a partition, a majority is paused or cannot reach etcd for 2 to 10 s. The minority takes over, and steps lose the majority's ranks. Of two nearly equal sides, either can be first.

## Why the first takeover cannot be avoided

Take a run in which the majority dies at time t, and one in which it is paused, or cut off from both the minority and etcd. The minority gets the same messages and the same answers of etcd in both.
P3 requires it to continue in the first, so it continues in the second. A longer wait only moves the limit, and lengthens each real outage.

## What is fixed

The majority takes over again as soon as it reaches etcd, and a larger side replaces a smaller one ([NW320](NW320-stalled-larger-side.md)), without alternating ([NW800](NW800-sides-alternate-after-drain.md), [NW1182](NW1182-majority-on-probation-alternates.md)).
Until then it refuses no token from its old epoch, once its root has resigned ([NW1181](NW1181-exit-after-a-takeover.md)). The compare-and-swap keeps every outcome final.

## Test

`MinorityContinuesIfAllOthersAreDead`, `EvictedSideReplacesASmallerOneOnce` and `SideThatCannotRecordItsLossesGivesNoStatus` in `MembershipTest`.
