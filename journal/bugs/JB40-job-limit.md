# JB40: the limit of 1,024 jobs is below what the documented machines need

## Found by

Reading the code of the connectors.

## Symptom

A model needs a job for each process, and another one while it trains, so `connect` was rejected from about 512 processes on.

## Cause

The limit was chosen for jobs that span many machines, and was not documented.

## Fix

It is four jobs for each of the 4,096 machines, and listed with the other limits.

## Cost

None.

## Test

`RootRoleTest.AdmitsTwoJobsForEachMachineOfTheLargestCluster`.
