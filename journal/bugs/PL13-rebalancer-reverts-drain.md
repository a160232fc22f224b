# PL13: a queued change of the rebalancer returns experts to drained machines

## Found by

independent testing of placement changes and of the operator's commands

## Symptom

After `drain` had exited with 0, the machine got its experts back.

## Cause

The rebalancer's request was computed before the drain's change, and waited behind it.

## Fix

The rebalancer's requests are conditional too. It discards its targets when another requester has changed the placement, and waits 2 s after
that or after a conflict, so that it cannot starve a command.

## Cost

A repair can start 2 s later.

## Test

`NamesThePlacementAndTheDrainedMachinesThatItsRequestAssumes` and `AbandonsComputedRequestWhoseBasisHasChanged`.
