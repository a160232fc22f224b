# ST581: the import omits the last acknowledged outcomes of crashed old members

## Found by

Independent testing of the fix of OP11, on real processes.

## Symptom

After `recover`, the two old members acknowledged 30 steps and were killed. `up` copied 29 outcomes, and advised deleting both members' data. `get_outcome` raised `ResultExpired` for the last step.

## Cause

`--force-new-cluster` cuts the log at the stored commit index, which etcd does not sync.

## Fix

`recover` and the import each run a second copy of a member's data, in which those entries are committed, and record the hashes of their outcomes in etcd. An outcome is copied if two members have recorded it, or if the recovered member had no entry of a later Raft term.
See [the design](../etcd-recovery.md#entries-after-the-stored-commit-index).

## What remains

The comparison of terms takes the recovered data as the latest state of the third voter, which is false for a backup: `up` then copies the uncommitted outcome of a deposed leader.
Removing that comparison was tried, and [lost an acknowledged step](ST880-only-returning-member-loses-last-outcome.md). The two cases leave the same files, so no rule is right in both.

## Cost

A second copy and start of etcd for a member that has crashed, also in `recover`. One key of 8 bytes an outcome for each such member.

## Test

`test_outcomes_after_the_stored_commit_index_are_copied`, `test_last_outcome_of_the_recovered_member_is_copied_once_another_confirms_it` and `test_uncommitted_outcome_of_a_deposed_leader_is_not_copied`, whose case with a backup is an expected failure, in `tests/etcd/test_recovery_branches.py`.
