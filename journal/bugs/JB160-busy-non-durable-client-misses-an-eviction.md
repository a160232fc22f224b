# JB160: a busy non-durable client misses the eviction of its machine

## Found by

Reading the code, after a measurement showed that such a client noticed a silent machine only after 1.0 s.

## Symptom

A client with `durable=False` had several ranks, and the machine of one was paused. If the client also served experts for another job, its step failed with `TIMEOUT`
instead of ending with a lost rank. No result was wrong.

## Cause

A non-durable call has no outcome that names its ranks. The client asked for the members only after 1 s without input from any of its nodes, and each expert request is input.

## Fix

When an epoch leaves out a rank of a non-durable job, the job's other nodes send the epoch and its members to the client. The step ends as soon as the machine is evicted.

## Test

`test_client_that_serves_another_job_learns_of_its_paused_machine` in `tests/client/test_non_durable_jobs.py`.
