# ST406: lowering `--retain-steps` stalls every node

## Found by

Independent testing of the storage, with real processes.

## Symptom

`configure --retain-steps 8` after 65,536 steps of concurrent jobs stalled all nodes for 7 to 10 s.

## Cause

The window erased the front of a vector once for each run.

## Fix

It finds the first run to keep, and erases once. A fetch also no longer copies all windows to find a step's job.

## Cost

None.

## Test

`ResultRetentionTest.LowerLimitRemovesAllOldRunsAtOnce`.
