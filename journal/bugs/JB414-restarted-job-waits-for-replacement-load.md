# JB414: a job times out while a replacement worker loads

## Found by

A recorded history of clients under faults.

## Symptom

After any failed step, the job's steps timed out during the load instead of getting refusals.

## Cause

The host compared its worker's departure with the job's latest start, and each failure causes a new one. A restarted node also forgot whom it had refused.

## Fix

The registry keeps each job's first start. A job does not await a load if the worker has left, or the machine has joined, since then. An attachment that overtakes its predecessor's departure records that too.

## Cost

A trailing field of the log's snapshot, with 16 bytes for each job.

## Test

`test_restarted_job_gets_refusals_while_a_replacement_loads` in `tests/client/test_worker_state.py`.
