# JB416: `close` during `update_fn` deadlocks

## Found by

A test of the client with real processes.

## Symptom

A signal handler that closed a worker within its update never returned, if a placement change was waiting.

## Cause

The loading thread waited for the end of the update, and `close` joined that thread from within the update.

## Fix

Closing the worker ends such waits. The load then finds the worker closed, and calls no function.

## Cost

None.

## Test

`test_close_within_an_update_does_not_wait_for_a_blocked_load` in `tests/client/test_python_model_updates.py`.
