# JB503: `set_model_id` after a failed step fails the next one with `JOIN`

## Found by

A test of the client with real processes.

## Symptom

In a pipelined job, the rank that had made fewer calls before a failure was announced as joining.

## Cause

The change attaches the client again. The root took a client behind the job's next call for one that had missed a step, although it was only skipping its peers' failed calls.

## Fix

A client that is still active, and has made the call whose failure suspends the job, has missed nothing.

## Cost

None.

## Test

`test_change_after_a_failure_in_a_pipeline_fails_no_further_step` in `tests/client/test_python_model_updates.py`.
