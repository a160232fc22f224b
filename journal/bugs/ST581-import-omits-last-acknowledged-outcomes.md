# ST581: the import omits the last acknowledged outcomes of crashed old members

## Found by

Independent testing of the fix of OP11, on real processes.

## Symptom

After `recover`, the two old members acknowledged 30 steps and were killed. `up` copied 29 outcomes, and advised deleting both members' data. `get_outcome` raised `ResultExpired` for the last step.

## Cause

`--force-new-cluster` cuts the log at the stored commit index, which etcd does not sync.

## Fix

`recover` stores the Raft term of its member's last entry in etcd. If an old member's log has entries after its commit index, the import runs a second copy in which they are committed.
It copies their outcomes if the stored term is not later than theirs; see [the design](../etcd-recovery.md#entries-after-the-stored-commit-index). Otherwise, or if version 0.5.0 has run `recover`, `up` names the steps, and says to move the data instead of deleting it.

Two old members may have different entries that neither has committed. The first import then wins, and the second ends at the first step with another call.

## What remains

The proof takes the recovered member's data as the latest state of the third voter. That is false for a restored backup, or if the old members have replaced that voter.
If the old member was also a deposed leader that never rejoined, its uncommitted outcomes are imported, and those that the other two have committed for these steps are not.

## Cost

A second copy and start of etcd for a member that has crashed, and a read of its log. One key for each recovery.

## Test

`test_outcomes_after_the_stored_commit_index_are_copied`, `test_data_with_outcomes_that_may_have_been_replaced_must_be_kept` and `test_uncommitted_outcome_of_a_deposed_leader_is_not_copied` in `tests/etcd/test_recovery_branches.py`. The case of the last one with a backup is an expected failure for what remains.
