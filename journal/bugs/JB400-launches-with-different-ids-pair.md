# JB400: two launches with different ids commit one iteration

## Found by

Review of the design, and a test with real processes.

## Symptom

Rank 0 of one launch and rank 1 of another committed a `run_iteration` without an exception.

## Cause

A different id only made the client join, and the entry step retries a `JOIN`.

## Fix

The id is part of the job's group, so two launches never share a job. [The design](../launch-and-batch-identity.md) has the options.

## Cost

Launches that share a job on purpose need one id.

## Test

`test_two_launches_commit_no_iteration_together` in `tests/client/test_python_launches.py`.
