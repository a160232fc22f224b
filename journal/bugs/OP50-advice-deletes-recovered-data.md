# OP50: a recovered member advises deleting its data beside a second cluster

## Found by

Independent testing of the operator's tools, by reading; reproduced on real processes.

## Symptom

After `recover`, two members with new disks started first and created a cluster. The survivor's `up` took them for old members, and advised deleting
the only data of the real cluster.

## Cause

The check did not compare the clusters' ids. A directory of an earlier release has no id in `deployment.json`, and took that of the first quorum that
answered.

## Fix

The recovered member compares the id in its log with each peer's, and says to remove the second cluster. A directory without an id takes that of its
member's log.

## Cost

None.

## Test

`test_recovered_member_keeps_its_data_beside_a_second_cluster` in `tests/etcd/test_etcd_recovery.py`.
