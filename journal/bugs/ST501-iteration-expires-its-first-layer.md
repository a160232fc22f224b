# ST501: the default retention does not keep a pass that runs in an iteration

## Found by

Independent testing of the core, with real processes.

## Symptom

With 12 layers, the first layer's result had expired when `run_iteration` committed.

## Cause

The iteration's entry and commit count as steps, and the default was the layer count.

## Fix

The default is the layer count plus 2.

## Cost

Up to two more retained steps for each live job.

## Test

`RetentionTest.LiveJobKeepsItsPassWhateverOtherJobsCommit`.
