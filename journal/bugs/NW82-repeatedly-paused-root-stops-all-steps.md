# NW82: at a long round trip, a root that is paused repeatedly is never replaced

## Found by

Independent testing of the core.

## Symptom

With 280 ms between hosts, the root was stopped for 0.9 s of every 1.6 s. A step of the other machines timed out after over 40 epochs.

## Cause

Each pause closed the root's links, but it resumed before a successor had recorded an epoch. It then recorded one itself, which restarted the steps.
Nothing counted the root's own outages.

## Fix

From its third outage on, the root's links are [on probation](../flap-damping.md), so another machine becomes the root. Of two members, each needs the other for any step, so their links get a timeout of 3.3 s instead.

## Failed attempts

The first fix made the root count its own outages and resign. That could not help two members, and cost 5 s if no other machine reached etcd.

## Cost

The successor evicts the former root at its next outage. Two members that have just had several failures detect a silent one later.

## Test

`FlappingTest.RootThatKeepsLosingAllOfItsLinksIsReplaced` and the three tests after it. `FaultScenarioTest.CommitsStepsWhileTheRootOfTwoMembersIsPausedRepeatedly` committed no step in 64 s of virtual time, and now commits 24 or 25.
