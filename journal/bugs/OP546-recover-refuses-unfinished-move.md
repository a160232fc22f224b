# OP546: `recover` refuses a member whose move is unfinished

## Found by

Independent testing of the operator's tools.

## Symptom

The member still voted on its old host, but `recover` said that no member had data.

## Cause

It considered only the members that the deployment assigns to the host.

## Fix

Without such a member, it takes one that is moving away, and assigns it to this host again. A host whose member has no data looks for etcd on all hosts, since it may know only the destination of that move.

## Cost

None.

## Test

`test_member_with_an_unfinished_move_can_be_recovered` in `tests/etcd/test_etcd_moves.py`.
