# JB504: a worker that waits to join its job never serves a restarted machine

## Found by

A test of the client with real processes.

## Symptom

A replaced worker whose peers made no call stayed a joiner. After one of its machines had restarted, that machine's tokens were refused without end.

## Cause

A joiner sent no further `Attach`, which is also what makes it a machine's worker.

## Fix

A joining worker attaches again with all of its connected ranks.

## Cost

One log entry for each such restart.

## Test

`test_worker_that_waits_to_join_its_job_serves_a_restarted_machine` in `tests/client/test_python_workers.py`.
