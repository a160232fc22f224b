# NW320: a smaller side wins against a stalled one, and keeps the cluster

## Found by

`test_crash_of_a_host_beside_a_link_that_is_held_down_cuts_off_no_result` failed once on an overloaded host. A fault test with pauses showed that the outage lasts.

## Symptom

A split leaves a pair and a single machine. With pauses of up to 2 s on the pair's host, the single machine took over in 2 of 36 runs. It can commit nothing, and the pair never tried again.

## Cause

A machine that is no member had no takeover time. The first choice itself cannot be fixed: the sides cannot see each other, so a stalled one looks dead, and a longer lead only moves the limit.

## Fix

A side that would record more members than the latest epoch has takes over after 2 s, unless its processes are new ([NW570](NW570-restarted-side-evicts-members.md)). Each such takeover raises the count, so two sides cannot alternate. The count omits absent machines, and those on probation. Putting the rule into `HasQuorum`, as a prototype did, would let a restarted host evict a smaller serving cluster before their links are up.

## Cost

One more epoch, and the ranks of the smaller side.

## Test

`EvictedSideReplacesASmallerOneOnce` in `MembershipTest`.
