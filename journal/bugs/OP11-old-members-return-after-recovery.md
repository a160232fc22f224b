# OP11: the recovered member discards the commits of the two old ones

## Found by

Review of the history.

## Symptom

After `recover`, the two other hosts started with their old data and acknowledged steps. The start of the recovered member removed them, with those steps.

## Cause

The old members see only one absent member, so they are right to go on. The recovered one did not look for them.

## Fix

`recover` marks the data. At its first start, the member refuses if another one answers on its peer port, and says which data to delete.

Two histories then remained in which a member had evidence and forgot it. A service manager, which repeats each start, needs no operator for either:

- The recovered member refused, the old ones stopped, and its next start succeeded. The marker now names the member that it has seen, and only another `recover` clears it.
- Both old members were told of their removal and exited. etcd does not store that, so they formed a quorum once the recovered member was down. `up`, or a supervised `hulmesh etcd` that reaches
  the quorum, now marks the data as removed, and it never runs again, except through `recover`.

## What remains

Two old members that start, commit and stop again before the recovered member's first start, or that it cannot reach, still lose those outcomes.

- They cannot refuse. `recover` runs while they are stopped or unreachable, so it changes nothing that they can read. To them, the history equals the
  failure of one member, after which they must commit.
- The recovered member cannot refuse. To it, the history equals the loss of both disks, for which `recover` exists.
- When they meet, the old members' later entries look like those that the third had missed before the recovery, which it has given up.

`recover` reads and writes only the survivor's disk, and the old members read only their own. So the two commute: the history equals the one in which the third member is down, the others commit and
lose their disks, and `recover --accept-loss` follows. No implementation can keep those outcomes in one order and not in the other. Two more options were considered:

- The recovered member could wait until an old member's address answers without data, which rules out the old quorum. A dead host never answers, and its spare proves nothing about the old disk, so this needs an override in the main use of `recover`.
- Storing each outcome on the machines too would keep it, but adds a sync to each step for a history that takes two lost disks.

The operator has then declared two members lost with `--accept-loss`, and started them against the manual. In a run of that history, `get_outcome`
raised `ResultExpired` rather than a wrong outcome, and `fetch` still returned the acknowledged bits.

## Cost

Two requests to etcd at each supervised start of a member.

## Test

`test_recovered_member_spares_the_commits_of_old_members`, `test_recovered_member_that_has_seen_old_members_stays_out_after_they_stop` and
`test_removed_members_form_no_quorum_while_the_recovered_one_is_down` in `tests/etcd/test_etcd_recovery.py`.
The expected failure `test_outcome_survives_if_old_members_stop_before_the_recovered_one_starts` in `tests/etcd/test_etcd_recovery.py` shows what remains.
