# PL7: an epoch after a Switch makes workers drop the experts of an open handle

## Found by

independent testing of placement changes, of the clients, and review of the history

## Symptom

After a placement change and a link fault, `drop_fn` got experts for which the caller held a dispatch handle.

## Cause

A source reported the placement version of its latest round. A two-call token keeps its hosts in later rounds, so the old placement was
retired too early.

## Fix

A two-call source reports its first round's version until its tokens are finished.

## Cost

None.

## Test

`KeepsTheOldPlacementAcrossEpochsUntilItsTokensAreFinished`.
