# OP11: the recovered member discards the commits of the two old ones

## Found by

Review of the history.

## Symptom

After `recover`, the two other hosts started with their old data and acknowledged steps. The start of the recovered member removed them, with those steps.

## Cause

The old members see only one absent member, so they are right to go on. The recovered one did not look for them.

## Fix

`recover` marks the data. At its first start, the member refuses if another one answers on its peer port, and says which data to delete. Old members that never reach it cannot be fenced.

## Cost

None.

## Test

`test_recovered_member_spares_the_commits_of_old_members` in `tests/test_etcd_recovery.py`.
