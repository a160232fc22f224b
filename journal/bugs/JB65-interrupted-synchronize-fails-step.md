# JB65: an interrupted or repeated `synchronize` fails a slow peer's step

## Found by

Independent testing of the fix of JB53.

## Symptom

A rank dropped its handle, and its peer computed for longer than the dispatch's timeout. The step failed with `TIMEOUT` in two cases:
Ctrl-C had ended a `synchronize`, or two calls of `synchronize(timeout=0)` were that timeout apart.

## Cause

The session kept the deadline of an interrupted wait. It also measured the dispatch's timeout from the first of several waits for the same calls,
since it cannot tell a slow peer from a paused one, for which a caller that polls must not wait forever (JB16).

## Fix

An interrupt ends the wait in the session.

The nodes can tell the two apart, by the clients' heartbeats. So a poll gives the dispatch no timeout: once polls have spanned it, the client has the root
ask the nodes, at most once a second, and the step fails only if one of its clients is paused. A single wait that covers the dispatch's timeout still expires it, as a `combine` would.

## Failed attempts

Two changes of the client alone were considered and not built. Counting only the time inside `synchronize` never ends the wait for a paused peer with `timeout=0`. Starting again after
a long gap never ends it for a caller that polls rarely, and still fails the step for one that polls often.

## Cost

A `Combine` with a timeout of 0 now stands for a poll, and an inquiry has one more reason. Polls alone never fail the step of a peer that hangs but still sends heartbeats; a later call or a long `synchronize` does.

## Test

`test_interrupted_synchronize_fails_no_step_of_a_slow_peer`, `test_repeated_polls_fail_no_step_of_a_slow_peer` and `test_polls_fail_the_step_of_a_paused_peer`
in `tests/client/test_python_dropped_handles.py`, and `RootRoleTest.FailsAPolledCallOnlyIfAClientIsPaused`.
