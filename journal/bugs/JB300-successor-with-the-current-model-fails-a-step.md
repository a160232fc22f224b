# JB300: a successor with the job's model id fails a step

## Found by

Independent testing of `set_model_id`.

## Symptom

A worker had missed an update, and was restarted with the current `model_id`, as the manual says. One step of each running job then failed with `OWNER_CHANGE` when a token first reached it, which could be seconds later.

## Cause

A host refused a job that had started before the last change of its weights. That compared the worker with its predecessor, although the step's own model id had already matched.

## Fix

The position of that change counts only for a worker without an id. A step whose id differs is refused as before.

## Rejected alternative

Not recording the change in the registry. The client could later change its id to the empty one, and would then be taken for a worker that the job has accepted.

## The simulator

Its checker had the old rule, that a job accepts only a machine's first worker, and seed 1900095 reported a term of such a successor although it had the job's model id. A worker that the log attaches with the job's nonempty id is now accepted.
In return, `OWNER_CHANGE` is a violation in a job whose model has an id.

## Test

`test_successor_of_a_worker_that_has_missed_an_update_fails_no_step` in `tests/client/test_python_model_updates.py`.
