# JB1169: the simulator knows no cause for the mismatch of an ended client's call

## Found by

The simulator's campaign: seed 604841 of a tree that was not kept, and seed 619382 with `--torus 2x1x1`.

## Symptom

"Nothing explains" a `MODEL_MISMATCH`.

## Cause

A worker without a `model_id` submits a call and ends before its job starts. The job then starts with the model of its successor.
The product is right: the call must get no term of another model, and no worker of its own is left.

## Fix

The checker accepts the failure if a client of that step has ended, and has another model than the job's start. For a live client it is still a violation.

## Cost

None.

## Test

`CampaignTest.ModelOfASuccessorExplainsAMismatchOfAnEndedClient`.
