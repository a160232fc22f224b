# JB53: a `synchronize` that has timed out fails a step later

## Found by

Review of the fix of JB16.

## Symptom

A rank dropped its handle, and polled once with `synchronize(timeout=0)`. Its peer computed for longer than the dispatch's timeout, and the step failed with `TIMEOUT`,
although nobody waited. A later `synchronize` with a long timeout had the same result.

## Cause

The session kept the first wait for the same calls after it had ended, with its timeout.

## Fix

The dispatch expires only during a wait, near its end, and once its own timeout has passed since the first one.

## Cost

None.

## Test

`test_synchronize_that_has_timed_out_fails_no_step_of_a_slow_peer` in `tests/client/test_python_dropped_handles.py`, and `DiscardedDispatchTest`.
