# OP586: after any recovery, a corrupt member that has moved away blocks `up`

## Found by

Independent testing of the fix of OP11, on real processes.

## Symptom

A member joined after a recovery. Its database became corrupt, and `move-etcd` replaced it. `up` on its old host exited with "may have outcomes that `hulmesh recover` has missed".

## Cause

In a cluster that was ever recovered, the import ran the data of every removed member. Only the database told whether the member had followed the recovery.

## Fix

`move-etcd` first stores the member's id in etcd, and `recover` deletes the ids that are still voters in its log. The import skips data whose write-ahead log has a stored id.
If the log's header is corrupt too, the stored member index and host identify the data, since a host has one directory for a member.
The first fix deleted all ids, since the survivor may have seen only the start of a move, and the member may then have voted in an old quorum. But the survivor's log says which removals it has committed.

## Cost

One key for each move, and one read for each import.

## Test

`test_member_that_moves_after_a_recovery_leaves_no_data` in `tests/etcd/test_recovery_branches.py`.
