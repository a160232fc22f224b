# U1: a recovery lacks the entries that the survivor had missed

## Found by

Review of the manual. It was then reproduced: one member is down, a step commits, and the other two lose their disks.

## Symptom

`get_outcome` raises `ResultUnreachable`, and later `ResultExpired`, for an acknowledged step. Placements, drains and `configure` changes of that time are undone.

## Cause

An entry is committed once two members have it, and both disks are gone.

## Fix

Only in part. If either old member has its data after all, its outcomes are now copied ([OP11](OP11-old-members-return-after-recovery.md)).

The rest has no fix with three members. A commit must not wait for a third member, or the failure of one would stop the cluster. So some commit is on two disks only, and if the hosts of those are destroyed
together with the step's machines, the remaining disks equal those of a history without that commit. These would narrow it, and were rejected:

| Option | Reason |
|---|---|
| Apply the uncommitted end of the survivor's Raft log | If the survivor was a deposed leader, the others have decided those steps differently. A lost outcome would become a wrong one |
| Sync each outcome on the machines before the acknowledgement | A second sync in each step, and the two lost hosts may be the holders |
| With two hosts, wait for the member of the second | A follower stores the commit index only with the next entry, so each commit would take two rounds of Raft, and stop with that member |

## Cost

None.

## Test

The expected failure `test_outcome_survives_the_loss_of_both_members_that_have_it` in `tests/etcd/test_recovery_branches.py`.
