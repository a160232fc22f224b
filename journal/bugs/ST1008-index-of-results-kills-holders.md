# ST1008: the index of the retained results kills both holders

## Found by

A test on real processes under limits on their memory.

## Symptom

With `--retain-steps 65536` and 32 MiB to spare, both nodes exited after about 23,000 steps of one token.

## Cause

A stored copy keeps about 0.65 KB and 12 bytes a row in memory, which nothing admitted. Small steps were admitted down to the last byte.

## Fix

A holder admits a copy's index, for a backup or a repair, and otherwise refuses it as a full disk does. If no machine can take it, the step fails with both sizes. No admission takes the last 8 MiB.

## Cost

A lock for each copy. A failed step expires nothing, so steps then fail until results are released or the limit is raised.

## Test

`BackupTest.MachinesWithoutMemoryForAnIndexTakeNoCopy`.
