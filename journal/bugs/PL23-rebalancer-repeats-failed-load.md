# PL23: the rebalancer keeps choosing a worker whose load fails

## Found by

independent testing of placement changes

## Symptom

After a machine's death, each repair chose the same worker, whose load failed, so the refusals never ended.

## Cause

The rebalancer learned only that its change was abandoned.

## Fix

The reports on a prepared placement name the machines that have failed. The rebalancer gives those, and the ones that let a change time out,
no expert for 10 s, doubling up to an hour. It also counts no worker as a host whose model no running job has, since an expert that is only
there fails every step.

## Cost

Fields in the client and link protocols.

## Test

`ChoosesAnotherWorkerAfterAFailedLoad`, `ReplyNamesTheWorkerThatHasFailedToLoad` and `MovesNoExpertToAWorkerOfAModelThatNoJobRuns`.
