# JB100: a worker without `model_id` that attaches its ranks separately is accepted without a failed step

## Found by

The simulator, in 1 of about 13,000 seeds, once its checker had the rule below.

## Symptom

A worker of ranks 0 and 2 died, and only the loss of rank 0 was in the log when a job started. Its successor attached rank 2, and then rank 0.
The job got terms of the successor on rank 0 without `OWNER_CHANGE`. In the same way, a peer of the predecessor could return beside such a successor.

## Cause

A predecessor's departure is that from its last machine, and was computed from the records that still named it. The first attachment had overwritten the latest one.

## Fix

The predecessor's remaining records take over its departure (`WorkerTable::AttachWorker`).

## A wrong guess

The first report was the opposite case: `OWNER_CHANGE` on such a rank, which the checker could not explain. It tracked each machine alone, and took the successor for that machine's first worker.
The failure is required, since the job may have used the predecessor on its other machine. The checker now expects it, which also exposed this bug.

## Test

`WorkerTableTest.DatesAPredecessorByARankThatAnotherWorkerHasTaken`.
