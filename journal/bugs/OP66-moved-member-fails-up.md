# OP66: `up` fails on a moved member's old host until etcd has a quorum

## Found by

Independent testing of the fix of OP60.

## Symptom

A host without machines was down while its member moved. In a cold start beside one other member, its `up` failed with "etcd member 2 exited".

## Cause

The peer ends the removed member, and only a read of the records, which needs a quorum, told `up` of the move.

## Fix

Such an exit is no error if a peer's member list, which needs no quorum, has the member on another host. The data stays until a quorum confirms the move.

## Cost

None.

## Test

`test_old_host_without_machines_starts_before_etcd_has_a_quorum` in `tests/etcd/test_etcd_moves.py`.
