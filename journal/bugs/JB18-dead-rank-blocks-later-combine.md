# JB18: after a machine dies, a combine out of order has no outputs

## Found by

Independent testing of the clients, and a check of recorded histories.

## Symptom

A client with several ranks combined its second handle first. `get_outputs` waited until its timeout.

## Cause

For a rank whose node is gone, the client waited for the outcome, which needed the caller's combine of the first handle.

## Fix

Behind an open dispatch, early outputs omit such ranks, and a stalled client asks which machines are members. If the step commits with the
rank after all, its rows are fetched into new memory, since the caller's was released.

## Cost

None.

## Test

`ClientSessionTest.GivesOutputsWithoutDeadRankBehindAnOpenDispatch` and `ClientTest.FetchesRankThatEarlyOutputsHaveOmittedIntoItsOwnMemory`.
