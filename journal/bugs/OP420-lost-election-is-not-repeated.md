# OP420: a lost etcd election is not repeated

## Found by

A comparison of the code's assumptions with etcd's source.

## Symptom

Commits waited 1.3 to 1.9 s for a new leader, in place of 0.25 s.

## Cause

The monitor waited for a higher term in the status. That is the term of the last applied entry, which a lost election does not change. The test's fake had the same mistake.

## Fix

An absent leader at the old term is the lost election, and the second request names the next term.

## Cost

None.

## Test

`EtcdLeaderMonitorTest.AsksOtherFollowerOnceAfterLostElection`.
