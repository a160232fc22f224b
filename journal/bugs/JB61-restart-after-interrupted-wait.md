# JB61: a restart after an interrupted wait pairs different passes

## Found by

Independent testing of the fix of JB46.

## Symptom

As in JB46, after Ctrl-C in `result(timeout=)`, `get_outcome` or `synchronize`, and after the timeout of `get_outcome` for a step that had finished.

## Cause

Only timeouts marked the next call, and only for a step in flight.

## Fix

An interrupt of these waits marks it too. So does any exception of `get_outcome` for a call of the client after the latest one whose result it has got.

## Cost

With peers, one failed step for a caller that goes on after such an interrupt without the step's result or outcome.

## Test

`test_call_after_an_interrupted_wait_fails` and `test_call_after_the_timeout_of_a_query_for_a_finished_step_fails` in `tests/client/test_python_restarts.py`.
