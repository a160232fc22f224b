# JB65: an interrupted or repeated `synchronize` fails a slow peer's step

## Found by

Independent testing of the fix of JB53.

## Symptom

A rank dropped its handle, and its peer computed for longer than the dispatch's timeout. The step failed with `TIMEOUT` in two cases:
Ctrl-C had ended a `synchronize`, or two calls of `synchronize(timeout=0)` were that timeout apart.

## Cause

The session kept the deadline of an interrupted wait. It also measures the dispatch's timeout from the first of several waits for the same calls.

## Fix

An interrupt ends the wait in the session.

The second case is open. The client cannot tell a slow peer from a paused one, and a caller that polls must not wait for a paused one forever (JB16).
Two changes were considered and not built. Counting only the time inside `synchronize` never ends that wait with `timeout=0`. Starting again after
a long gap never ends it for a caller that polls rarely, and still fails the step for one that polls often.

## Cost

None.

## Test

`test_interrupted_synchronize_fails_no_step_of_a_slow_peer` in `tests/test_python_dropped_handles.py`.
`test_repeated_polls_fail_no_step_of_a_slow_peer` is expected to fail.
