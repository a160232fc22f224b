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
cluster id takes only an announcement that admits its own process, which the removed cluster cannot have recorded.

## Failed attempts

Making every machine without a cluster id read etcd first was rejected: a first start would send 1,000 reads, and a new machine without a path to etcd
could not join.

## Cost

A node with another cluster's directory stops up to 3 s later, and only once it reaches etcd.

## Test

`DecisionLogTest.NodeOfRemovedClusterStopsNoNodeOfItsSuccessor`.
