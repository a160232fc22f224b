# JB1: `synchronize` hides failed steps behind an `OutcomeUnknown`

## Found by

Independent testing of the clients, and a check of recorded histories.

## Symptom

Several steps timed out. `synchronize` raised `OutcomeUnknown` for the first, which had committed, and nothing ever reported that the later
ones had failed.

## Cause

It threw the first stored exception and forgot all others, although it knew their outcomes by then. It also forgot the lost ranks, and the
failure of a discarded dispatch.

## Fix

`UnreportedErrors` gives `synchronize` and `close` one rule. A failed outcome comes first, as `StepFailed`, and a join before other
failures. Any other exception removes only itself.

## Cost

None.

## Test

`ClientSessionTest.SynchronizeThrowsFailedStepBehindCallThatTimedOutAndCommitted` and the other tests of `Synchronize` there.
