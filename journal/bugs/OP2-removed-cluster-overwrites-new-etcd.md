# OP2: a host of a removed cluster overwrites the new cluster's etcd

## Found by

Independent testing of the operator's tools.

## Symptom

A host was down while its cluster was removed and created again. On its return, its member became the leader and replaced the data of the other two.

## Cause

Both clusters had the same etcd ids; see OP1.

## Fix

The token is random, so the new members reject the old one. Each host also keeps etcd's cluster id in `deployment.json`, and neither applies nor writes the records of another cluster; `up` says so.

## Cost

A new field in `deployment.json`. Clusters that already exist keep their ids.

## Test

`test_host_of_a_removed_cluster_stays_out_of_an_identical_one` in `tests/etcd/test_etcd_identity.py`.
