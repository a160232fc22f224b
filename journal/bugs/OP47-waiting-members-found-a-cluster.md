# OP47: new members found a second etcd cluster when the survivor stops for `recover`

## Found by

Independent testing of the operator's tools.

## Symptom

Two members with new disks waited beside the survivor. Once it was stopped for `recover`, they founded a cluster, and their hosts refused to start
after the recovery.

## Cause

A waiting member decided from the answers of each round alone.

## Fix

A member that has seen an established cluster no longer pairs, for as long as its process runs.

## Cost

If that cluster was obsolete, the waiting hosts must be restarted after its removal; the message says so.

## Test

`test_new_members_that_have_seen_the_survivor_found_no_cluster_when_it_stops` in `tests/etcd/test_etcd_identity.py`.
