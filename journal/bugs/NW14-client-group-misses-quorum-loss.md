# NW14: a member of `--client-group` does not see the loss of etcd's quorum

## Found by

Independent testing of the inputs and limits.

## Symptom

With two of three etcd members dead, `status --check` exited with 0 for a member of the group, whether or not a step was in flight.

## Cause

Only the command asked etcd, and that needs the credentials. Without them it listed no problem. An idle root writes nothing, so it did not know either.

## Fix

A status query makes the root start a linearizable read, at most twice a second (`EtcdProbe`). The status carries the age of etcd's latest answer, unless the root has
resigned. A command without credentials repeats its query until an answer is at most 1 s older than its first query, and reports `etcd_quorum` after 3 s or `--timeout`.

Two designs were rejected without being built. The root's resignation alone misses an idle cluster. A root that withholds its status until etcd answers would delay all other users during an outage.

## Cost

Up to two small reads a second while the status is polled. For a member of the group, `status` takes one more round trip and 50 ms, and 3 s without a quorum. It also reports `etcd_quorum` if only the root cannot reach etcd.

## Test

`test_member_of_client_group_sees_the_loss_of_etcds_quorum`, idle and with a step.
