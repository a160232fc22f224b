# OP11: the recovered member discards the commits of the two old ones

## Found by

Review of the history.

## Symptom

After `recover`, the two other hosts started with their old data and acknowledged steps. The start of the recovered member removed them, with those steps.

## Cause

The old members see only one absent member, so they are right to go on. The recovered one did not look for them.

## Fix

`recover` marks the data. At its first start, the member refuses if another one answers on its peer port, and says which data to delete.

## What remains

Two old members that start, commit and stop again before the recovered member's first start, or that it cannot reach, still lose those outcomes.

- They cannot refuse. `recover` runs while they are stopped or unreachable, so it changes nothing that they can read. To them, the history equals the
  failure of one member, after which they must commit.
- The recovered member cannot refuse. To it, the history equals the loss of both disks, for which `recover` exists.
- When they meet, the old members' later entries look like those that the third had missed before the recovery, which it has given up.

The operator has then declared two members lost with `--accept-loss`, and started them against the manual. In a run of that history, `get_outcome`
raised `ResultExpired` rather than a wrong outcome, and `fetch` still returned the acknowledged bits.

## Cost

None.

## Test

`test_recovered_member_spares_the_commits_of_old_members` in `tests/etcd/test_etcd_recovery.py`.
The expected failure `test_outcome_survives_if_old_members_stop_before_the_recovered_one_starts` in `tests/etcd/test_etcd_recovery.py` shows what remains.
