# NW404: an evicted side never takes over from dead members

## Found by

A code review, and a fault test on a ring of five.

## Symptom

After a split into three and two machines, the three died. The pair had etcd and all experts, and committed nothing.

## Cause

An evicted side could not tell an idle root from a dead one, so it never tried.

## Fix

A root whose epoch omits machines writes an empty entry at least every 5 s. A side that has been evicted takes over once the log has not grown for 15 s more than a minority's wait. A challenge in etcd was the other option, but the root would have had to poll for it, which costs as much and needs a new key.

A side of restarted processes still waits, since otherwise the first host of a cold start would serve alone.

## Cost

One transaction in 5 s on an idle cluster with a dead machine. Members that cannot reach etcd for over 17 s lose their ranks to a side that they have evicted; they take over again by their majority.

## Test

`EvictedMinorityContinuesOnceTheMembersAreDead`, and the unchanged `SmallerPartNeverContinuesBesideIdleLargerOne`, in `MembershipTest`.
