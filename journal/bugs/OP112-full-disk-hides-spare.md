# OP112: a host with a full disk does not learn a spare's address

## Found by

Independent testing of the operator's tools, as a lead.

## Symptom

A spare's `up` failed at its timeout while its neighbors' disks were full.

## Cause

Nodes learned addresses only from `deployment.json`, which the host's polling node could not write.

## Fix

If that write fails, the node applies the records in memory and lets its claim on the poll expire, so that the host's other nodes poll too. They repeat the write until it succeeds. New addresses of the etcd hosts' DNS names are applied in memory in the same way.

## Failed attempts

The first fix covered only the records. A host with a full disk stayed evicted after all etcd hosts had restarted with new addresses.

## Cost

Until then, each node of that host reads the records twice a second.

## Test

`test_spare_joins_neighbors_with_full_disks` in `tests/operations/test_replaced_hosts.py`, and `test_host_with_a_full_disk_follows_the_name_of_the_etcd_host` in `tests/network/test_dns_names.py`.
