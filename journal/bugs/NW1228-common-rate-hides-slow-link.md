# NW1228: after a host's links were all slow, one that stays slow is not drained for 30 s

## Found by

Independent testing of the fix of [NW864](NW864-token-bucket-degrades-healthy-links.md), on real processes in network namespaces.

## Symptom

Four cables of a host dropped to 10%, and three recovered. The fourth kept 0.3 of the mean for 12 steps, which took two to three times as long.

## Cause

A rate at which three links were slow became the machine's reference for 30 s, whatever happened later.

## Fix

It lasts 2 s at first, and 8 s and then 30 s only if it keeps returning. While all links stay slow, the rates of their backlogs are the reference, so it is not renewed. The cable was drained after one step in 3 of 3 runs.

Ending it when another link carries more was rejected unbuilt: steps wait for the slow link, so the others' mean rate stays as low.

## Cost

Two more checks on a machine whose links have token buckets. There, a link that is left at the common rate can still be missed for 30 s.

## Test

`LinkComparatorTest.LinkThatStaysSlowAfterTheOthersHaveRecoveredIsFound`.
