# JB59: a joiner that loses its connection returns without `JOIN`

## Found by

A campaign of the simulator.

## Symptom

A new process with two ranks joined a live job through one of them, and that connection broke. Its next `Attach` made it active at once, so its first call was in one step
with a call of the old launch.

## Cause

A client continues without a failure if one of its lost ranks has missed no call. The rank that the joiner had not connected still had that record from its previous owner.

## Fix

A join erases the record on all of the client's ranks.

## Cost

None.

## Test

`RootRoleTest.ReadmitsALostJoinerAsAJoinerAlthoughItsOtherRankHasMissedNothing`.
