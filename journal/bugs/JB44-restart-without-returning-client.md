# JB44: a job restarts without a client whose ranks have returned one by one

## Found by

A campaign of the simulator.

## Symptom

A client with several ranks had calls in flight when all of its connections broke. A step failed, and its peers restarted and committed two
calls without it. Its own restart then paired with their third call.

## Cause

Each rank returned while the log still showed another one as active, so the client did not join. All of its ranks then began at a later
index, and a start needs only the ranks of its own call.

## Fix

While a job is suspended, the root fails its next calls until every active client has a rank in one.

## Cost

Those few calls fail for the peers too.

## Test

`RootRoleTest.StartsAgainOnlyAtACallInWhichEachClientHasARank`.
