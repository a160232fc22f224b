# OP409: an evicted side reports that it serves

## Found by

Fault tests of the operator's guards, with a side that reaches neither the other nor etcd.

## Symptom

One of two halves gave `state=serving` with its old epoch, and `ready` succeeded on an evicted minority.

## Cause

`status` took half of the members for a quorum, which both halves have, and `ready` asked only for one link. Neither side had evidence that it was still the cluster.

## Fix

`ClusterState::MayBeEvicted` is true if members are out of reach and the machine either has no strict majority, or its side has failed to record the loss in etcd. Both commands read it.

## Cost

While etcd is down and a machine is dead, `status` has no root's answer after 3 s, and shows only this host's processes and etcd's members.

## Test

`SideThatCannotRecordItsLossesGivesNoStatus` in `MembershipTest`.
