# ST581: the import omits the last acknowledged outcomes of crashed old members

## Found by

Independent testing of the fix of OP11, on real processes.

## Symptom

After `recover`, the two old members acknowledged 30 steps and were killed. `up` copied 29 outcomes, and advised deleting both members' data. `get_outcome` raised `ResultExpired` for the last step.

## Cause

`--force-new-cluster` cuts the log at the stored commit index, which etcd does not sync.

## Fix

`recover` and the import each run a second copy of a member's data, in which those entries are committed, and record the hashes of their outcomes in etcd. An outcome is copied once two members have recorded it.
See [the design](../etcd-recovery.md#entries-after-the-stored-commit-index).

The first fix instead compared Raft terms with the recovered member. That took its data as the latest state of the third voter, which is false for a backup: `up` then copied the uncommitted outcome of a deposed leader.

## What remains

An outcome after the commit index of the only member that ever returns is not copied. Its log is the same whether the two others have committed or replaced that outcome, so this is [U1](U1-recovery-lacks-missed-entries.md).

## Cost

A second copy and start of etcd for a member that has crashed, also in `recover`. One key of 8 bytes an outcome for each such member.

## Test

`test_outcomes_after_the_stored_commit_index_are_copied`, `test_last_outcome_of_the_recovered_member_is_copied_once_another_confirms_it` and `test_uncommitted_outcome_of_a_deposed_leader_is_not_copied`, with and without a backup, in `tests/etcd/test_recovery_branches.py`.
