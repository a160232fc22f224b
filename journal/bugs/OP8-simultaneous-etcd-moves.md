# OP8: simultaneous moves of etcd members delete all of their data

## Found by

Independent testing of the operator's tools.

## Symptom

Three `move-etcd --prepare-only` at once all succeeded. No new member could join, and the next `up` on the old hosts deleted the data of all three.

## Cause

A move checked the health of the other members, and then wrote its record over whatever another move had written meanwhile. `up` deleted a member on the evidence of that record alone.

## Fix

The record is written only over the generation that was checked; otherwise the check is repeated, and an unfinished move fails it. `up` deletes an old member only after its successor has answered a read that needs a quorum. Until then it keeps the data and starts the member, which etcd ends if it has been removed.

## Cost

After a restart of all hosts, the old directory stays until a later `up`.

## Test

`tests/etcd/test_etcd_moves.py`.
