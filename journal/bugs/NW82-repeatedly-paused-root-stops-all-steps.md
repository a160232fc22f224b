# NW82: at a long round trip, a root that is paused repeatedly is never replaced (partly open)

## Found by

Independent testing of the core.

## Symptom

With 280 ms between hosts, the root was stopped for 0.9 s of every 1.6 s. A step of the other machines timed out after over 40 epochs.

## Cause

Each pause closed the root's links, but it resumed before a successor had recorded an epoch. It then recorded one itself, which restarted the steps.
Nothing counted the root's own outages.

## Fix

`RootOutages` counts the epochs before which the root has lost all of its links. At the third, with at most 20 s and no decided step between two, the root resigns as it does after
a timeout of etcd. The same run commits 30 steps in 50 s, the slowest in 9 s.

## Cost

If no other machine reaches etcd, each resignation delays the steps by 5 s. The root of two members does not resign.
The successor evicts the former root at each further outage, so a root under which any job's steps commit stays.

## Test

`FlappingTest.RootThatKeepsLosingAllOfItsLinksIsReplaced`, `RootStaysIfStepsCommitBetweenItsOutages`, `RootStaysIfItKeepsALinkOrItsOutagesAreRare` and `RootWithOutagesContinuesIfNoOtherMachineReachesEtcd`.

`FaultScenarioTest.CommitsStepsWhileTheRootOfTwoMembersIsPausedRepeatedly` is an expected failure: no step commits in 64 s of virtual time. It passes with three machines.
A resignation would not help, since a step needs two members. Pauses of the other machine stop the steps too.
