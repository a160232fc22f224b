# JB409: an evicted machine refuses a non-durable token that has a live replica

## Found by

A review of the guarantees' scope, and a fault test with a paused machine.

## Symptom

A machine resumed after its eviction, and refused a token by the placement that it knew.

## Cause

It read its client's ring before its closed links. A durable step would then fail to commit, but a non-durable one has no commit.

## Fix

A call with refusals ends only while `ClusterState::IsEpochConfirmed`: the machine is not cut off, and after a cut or a pause of its own, the news of an eviction have had time to arrive. The status uses the same rule.

That is as good as the detection of faults, and no proof. Two proofs were rejected unbuilt. A write to etcd would make refusals depend on etcd, which these jobs exist to avoid. An echo of all members needs six passes of the tree for each step with a refusal, and waits for any paused machine.

## Cost

After a pause of over 0.3 s, refusals and the status wait 0.1 s. On a side that cannot record its losses, such a step times out instead.

## Test

`test_evicted_machine_refuses_no_token_by_its_obsolete_placement` in `tests/client/test_non_durable_jobs.py`.
