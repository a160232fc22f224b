# PL29: steps time out while a replacement worker loads

## Found by

independent testing of placement changes and review of the history

## Symptom

After a worker died, steps committed with refusals. Once its replacement had connected, they timed out until its load ended.

## Cause

A loading worker always answered that it was starting, which a source awaits without a limit.

## Fix

If the job has lost this machine's worker, or has been refused here for 3 s before the new one attached, the host answers that way only for
a second, and then as if it had no worker. A new job still awaits its first loads.

## Cost

Tokens that waited for a replacement's load are refused meanwhile.

## Test

`RefusesTokenWhileReplacementOfTheJobsWorkerLoads` and `RefusesTokenWhileWorkerLoadsThatTheJobHasStoppedWaitingFor`.
