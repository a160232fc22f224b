# PL33: after a replica dies, a rank receives two rows for one token

## Found by

independent testing of the clients

## Symptom

A slot of a lost rank moved to a replica that already had the token, and `dispatch` returned a second row for it.

## Cause

Each request of the node became a row.

## Fix

The client merges a token's requests into one row. It splits terms by slot; a term for the whole row goes to the request with the lowest
slot, and zeros to the others. That is exact because a source never uses a host that may have accepted a slot of the token that has moved
away.

## Cost

A rank that is lost and returns during a dispatch gets no tokens from the sources that have seen its loss.

## Test

`test_slot_that_moves_to_a_replica_joins_the_row_of_its_token` and `ReturnsNoSlotToARankThatMayStillHaveAMovedOne`.
