# OP418: `move-etcd` kills a voting member before its check

## Found by

Independent testing of the operator's tools.

## Symptom

A move was unfinished and another member was down. `move-etcd` on the old host killed the member and then refused, so steps stopped.

## Cause

The kill preceded the check of the quorum.

## Fix

The check comes first.

## Cost

One more check in that case.

## Test

`test_move_back_keeps_a_member_that_the_quorum_needs` in `tests/etcd/test_etcd_moves.py`.
