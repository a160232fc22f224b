# JB46: a restart after the timeout of a wait pairs different passes

## Found by

Independent testing of the clients.

## Symptom

`result(timeout=)` or `get_outputs(timeout=)` raised `OutcomeUnknown`, and the step then committed. The rank restarted its pass, and its first
layer paired with a later one of its peers.

## Cause

The Python package raised that exception itself, so the session did not mark the next call as it does since JB10. Nor did it after the
timeout of `get_outcome` for a step in flight.

## Fix

These waits tell the session. With peers, later calls fail until a wait for that step or a later one, or `get_outcome`, has returned.

## Failed attempts

At first `synchronize` cleared the mark too. But a handler that synchronizes and restarts after any error then still restarts alone.

## Cost

With peers, a step fails if it is submitted between such a timeout and the end of the repeated wait. `done()` polls without that effect.

## Test

`test_call_after_the_timeout_of_a_wait_fails_unless_that_is_resolved` in `tests/client/test_python_restarts.py`. The simulator's callers restart that
way too.
