# OP61-r: a rotation trusts one etcd member

## Found by

A design review, and then a script on real processes.

## Symptom

With one flipped bit in one member, `rotate` deleted credentials that a live host still presented.

## Cause

The blocking client had weaker rules than that of the log: one answer for the records of a rotation, which had no checksum; one answer for hosts and settings if the others were silent; no marks; reads outside the Raft log; and conditions on revisions.

## Fix

`EtcdGateway::ReadKeys` is the only read of values, and drives the `ReadQuorum` of the log with the same evidence. It gets further addresses from etcd's list of members, so one answer no longer has to suffice.
Rotation records have checksums. A condition compares the value, and a write returns nothing: its caller reads again. Polls use one member's revision, but only to tell when to read.

## Cost

Two entries of the Raft log for each read. A host that reaches only one of three members cannot start a spare or rotate. Records of earlier releases without a checksum rely on the two answers alone.

## Test

`test_rotation_waits_for_a_host_whose_record_is_corrupt_in_one_member` in `tests/etcd/test_etcd_corruption.py`.
