# ST409: a fetch fails after the crash of the first of two hosts

## Found by

Independent testing of the storage, with real processes.

## Symptom

The first host, which has two etcd members, crashed. On the second, a fetch raised `Unavailable` although a copy was there.

## Cause

A fetch waited for the rank's tracker, and without etcd no epoch could remove it.

## Fix

If the tracker is silent for 1 s, the node asks all members, and reads from the first that has a copy itself.

## Cost

A step whose outcome had not reached the second host still needs etcd.

## Test

`RepairTest.FetchNeedsNoEpochAfterTheCrashOfTheTracker`.
