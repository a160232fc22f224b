# OP10: the members differ after `recover`

## Found by

Independent testing of the operator's tools.

## Symptom

On a cluster with under 5,000 log entries, the new members lacked the survivor's last transaction for good.

## Cause

etcd's `--force-new-cluster` cuts the log at the stored commit index, but keeps the database, which can be ahead. The new members replayed that log.

## Fix

The isolated member runs with `--snapshot-count=1`, and `recover` writes until it has saved snapshots. Its log then starts at a snapshot, so it sends joiners its database. `etcdctl snapshot restore` would also change the cluster id, and the survivor could then no longer tell old members that they are removed.

## Cost

A few more writes. Members that already differ need another `recover` on the same survivor.

## Test

`test_new_members_get_the_last_transaction_of_the_survivor` in `tests/etcd/test_etcd_recovery.py`.
