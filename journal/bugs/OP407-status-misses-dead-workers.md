# OP407: `status --check` passes while all workers of a non-durable job are dead

## Found by

Independent testing of the operator's commands, on real processes.

## Symptom

Beside a two-call job, every token was refused and no expert was unhosted.

## Cause

A job counted as a user of workers once the log had one of its calls, which never holds for a non-durable job.

## Fix

Its recorded start counts too.

## Cost

None.

## Test

`test_dead_workers_are_critical_beside_a_two_call_job` in `tests/operations/test_non_durable_status.py`.
