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

The comparison of terms takes the recovered data as the latest state of one of the two other voters. That was false for the old data of a member that had been replaced. `recover` now records its member's id with the term,
and the import requires that id among the voters of the old log. It reads those from the removals that `--force-new-cluster` appends to its copy.

## What remains

A backup of a member that is still a voter passes that check, and `up` then copies the uncommitted outcome of a deposed leader. The guarantees exclude etcd data from a backup, and no rule is right without that exclusion:

1. Let member c crash as the leader, with the outcome X after its stored commit index, while member a is down with the data D.
2. In one history, b has X too, and the step is acknowledged. Then b loses its disk, and the operator recovers from D.
3. In the other, b lacks X. Members a and b continue with a new root, which fails that step. Both lose their disks, as do the machines that saw the failure. The operator recovers from a backup, which is D.

All remaining bytes are equal. Copying X is wrong in the second history, and omitting it [loses an acknowledged step](ST880-only-returning-member-loses-last-outcome.md) in the first; that rule was tried. These only narrow the case, and were not built:

| Evidence | Why it does not end the case |
|---|---|
| The machines' checkpoints | The witnesses may be lost or down, and the import precedes their start |
| Inode numbers or change times of the data | A snapshot of the device keeps them, and a rescue copy of the latest data does not, which brings back the loss |
| A periodic record of each member's progress | Member a writes none while it is down

## Cost

A second copy and start of etcd for a member that has crashed, also in `recover`. One key of 8 bytes an outcome for each such member.

## Test

`test_outcomes_after_the_stored_commit_index_are_copied`, `test_last_outcome_of_the_recovered_member_is_copied_once_another_confirms_it` and `test_uncommitted_outcome_of_a_deposed_leader_is_not_copied`, which includes a replaced member, and whose case with a backup is an expected failure, in `tests/etcd/test_recovery_branches.py`.
