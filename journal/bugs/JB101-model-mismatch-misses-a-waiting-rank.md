# JB101: `MODEL_MISMATCH` never reaches a rank that has synchronized

## Found by

The simulator, in 5 of about 13,000 seeds, once it checked that a change of the model id finishes.

## Symptom

The ranks of a job have different model ids. One that calls `synchronize()` after the failure waits in its next call until the timeout, while a peer that only restarts fails step after step.
A `set_model_id` that would end the mismatch waits for that call.

## Cause

After `synchronize()`, a call gets its index when the job starts. The root failed each step instead of starting the job, and the waiting rank skipped them all.

## Fix

The root does that once. After a mismatch it starts the job, and the nodes of the clients with another id fail the step before they send a token, as they already did if all ranks had synchronized.

## Test

`FaultScenarioTest.ReportsModelMismatchToARankThatAwaitsItsJobsStart`.
