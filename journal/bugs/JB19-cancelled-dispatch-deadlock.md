# JB19: a dispatch that is cancelled at its barrier deadlocks with the next

## Found by

Review of the history.

## Symptom

One rank waited in `get_outcome` for its cancelled dispatch. Its peer had got that dispatch, and waited in the next one before combining an
earlier one.

## Cause

The next dispatch was certain to fail, but learned so only after the outcome of the cancelled one, which needed that combine.

## Fix

A node asks for the early rejection of a dispatch behind a recorded rejection that its caller had not seen. The simulator no longer spares
overlapping callers from cancellations.

## Cost

None.

## Test

`CallTrackerTest.RejectsADispatchBehindARejectionThatItsCallerHasNotSeen`, and the simulator's campaigns.
