# OP3: a removed cluster's node stops its neighbors in the new cluster

## Found by

Independent testing of the core.

## Symptom

A cluster was removed and created again with the same credentials while one host was cut off. When that host returned, its neighbors exited with "this
machine's data directory belongs to cluster …".

## Cause

A neighbor's announcement of an epoch was taken as etcd's word. A machine with a new directory also took its cluster id from any announcement.

## Fix

An announcement with another cluster id resets the link and makes the machine read etcd, so only etcd's answer ends a node. A machine without a
cluster id takes an announcement that admits its own process, which the removed cluster cannot have recorded. After any other, it reads etcd.

## Failed attempts

At first, a machine without a cluster id ignored the other announcements. After all disks were wiped, machine 0 had the last epoch from etcd and
waited for that epoch's root, while the others had none and waited for machine 0. `test_status_counts_the_results_of_wiped_disks_as_lost` showed it.

## Cost

A node with another cluster's directory stops only once it reaches etcd. A machine with a new directory that waits for its admission reads etcd once.

## Test

`DecisionLogTest.NodeOfRemovedClusterStopsNoNodeOfItsSuccessor`.
