# JB57: a worker serves a job that started while the log had it detached

## Found by

A campaign of the simulator.

## Symptom

A job took terms from a worker that it had not accepted. It would then have accepted a successor with other weights, without a failed step.

## Cause

The worker's connection broke, and its node reported that. A stalled link kept the resulting entry from the node, so it gave the worker's new connection the
old attachment.

## Fix

A node never uses an attachment whose end it has reported. The worker serves once its next `Attach` is in the node's log.

## Cost

None.

## Test

`FaultScenarioTest.TakesNoTermFromWorkerThatReconnectsWhileItsNodeLacksTheLog`.
