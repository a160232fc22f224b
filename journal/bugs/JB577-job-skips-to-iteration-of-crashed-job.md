# JB577: a restarted job is told to skip to the crashed job's iteration

## Found by

A test of the earlier fixes on real processes.

## Symptom

A job committed iterations 0 to 9, crashed, and restarted from iteration 5 with the same launch id. After a later fault, both ranks entered 6 and got `next_index=10`.

## Cause

A returning client bound the new job to the highest index of all earlier jobs of its group.

## Fix

It binds the job to the index of the latest earlier job that has committed an iteration.

## Cost

None.

## Test

`BindsANewJobToTheLatestJobThatHasCommitted` in `src/control/registry/iteration_table_test.cc`.
