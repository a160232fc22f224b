# JB822: the simulator knows no cause for a mismatch of two workers at a job's first start

## Found by

The simulator's campaign: seed 520902, "nothing explains" a `MODEL_MISMATCH`.

## Symptom

A worker without a `model_id` ends together with machine 0. Its replacement attaches on machine 1, and a new job's first step fails because of both workers.

## Cause

Machine 0 restarts within one epoch, and awaits its worker's reconnection, so the log has both workers. The cluster cannot know that the first one is dead, and the failure is the documented one for two workers without a `model_id`.
The checker accepted it by the same evidence for a job that has started, but a job that fails at its first start has no run that could record the second worker.

## Fix

For a one-call step of a job that has never started and has no model of its own, the checker accepts the failure if the log has attached workers of two models. The nodes are unchanged.

## Cost

None.

## Test

`CampaignTest.WorkersOfTwoModelsExplainAMismatchAtAJobsFirstStart` runs the seed.
