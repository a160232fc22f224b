# OP11: the recovered member discards the commits of the two old ones

## Found by

Review of the history, and then a script on real processes.

## Symptom

After `recover`, the two other hosts started with their old data and acknowledged steps. The recovered member removed them, and `up` advised deleting their data, which had the only record of those outcomes.

## Cause

The old members see only one absent member, so they are right to go on. Nothing read their data again.

## Fix

`recover` marks its data, and the member refuses its first start if an old one answers. Old data that a quorum has removed is marked too, and never runs again.

Every path that deletes such data, or advises that, first calls `ImportOutcomesOfOldMember`: `up`, `hulmesh etcd`, `move-etcd`, and the removal of a moved member. It runs a copy of the data in isolation, and merges
the outcomes of the skipped steps into the archive. `up` does so before it starts the nodes, which drop a copy whose outcome they cannot find. If the import fails, the message says to keep the data.
See [the design](../etcd-recovery.md#old-members-that-return).

The first version blocked `up` on the old host of any member that had moved after a recovery: etcd panics if `--force-new-cluster` meets the member's own removal. The history checker found it.
Such data is now skipped, since the quorum that removed the member has its outcomes (`test_member_that_moves_after_a_recovery_leaves_no_data`).

Until the import, `get_outcome` raised `ResultExpired` for those steps, and a holder that started in that time dropped a copy whose step number it had not synced. Both took a missing outcome for an expired one.
Now the first raises `ResultUnreachable`, and the holder keeps the copy; see [the design](../etcd-recovery.md#until-the-import).

A client that had stayed connected got `ResultExpired` or `RankLost` for its open steps, although the old members may have committed them. It now gets `ResultUnreachable` too, and `get_outcome` resolves the ticket after the import.

## What remains

Placements, drains and `configure` changes of the old branch are not merged, since the recovered one may have changed the same. They belong to [U1](U1-recovery-lacks-missed-entries.md).

## Cost

A copy of the old data, and a start of etcd on it, once for each old member. One trailing field of the snapshot. After a recovery, the sealed copies of calls without an outcome stay for the retention period.

## Test

`test_outcomes_of_old_members_are_copied_before_their_data_may_be_deleted` in `tests/etcd/test_recovery_branches.py`. The earlier expected failure deleted both disks itself, so it showed [U1](U1-recovery-lacks-missed-entries.md), and moved there.

`test_outcome_of_the_old_members_is_unreachable_until_its_import` there, and `RepairTest.SealedCopyOutlastsARecoveryUntilItsOutcomeIsImported`, cover the time before the import. `test_open_step_is_unreachable_and_its_copies_stay_until_a_release` covers the connected client.
