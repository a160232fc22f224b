# OP66-r: `up` fails on a moved member's old host that does not know the destination

## Found by

A review of the fix of [OP66](OP66-moved-member-fails-up.md).

## Symptom

A host without machines was down while its member moved to an address that it had not learned. Its `up` in a cold start failed with "etcd member 2 exited".

## Cause

The check compared the peer's entry with the addresses that this host knew.

## Fix

An entry with another id and another URL is a successor on another host, wherever that is.

## Cost

None.

## Test

`test_old_host_without_machines_starts_before_etcd_has_a_quorum` in `tests/etcd/test_etcd_moves.py`.
