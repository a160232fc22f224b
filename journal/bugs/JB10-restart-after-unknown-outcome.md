# JB10: a restart after an unresolved `OutcomeUnknown` pairs different layers

## Found by

Review of the history.

## Symptom

A rank's call timed out and then committed. The rank restarted its pass without asking for the outcome, and its first layer paired with its
peers' second. The timeout of `synchronize` had the same effect.

## Cause

Only a failed step makes all ranks restart, and none had failed.

## Fix

A client with peers marks each call that follows an `OutcomeUnknown`, a cancellation or a timeout of `synchronize`, until `get_outcome` or a
later wait has resolved it. The node holds a marked call until that outcome is recorded. Unless the job has started again since, it fails
the call with `REJECTED`. The simulator's callers now restart that way too.

## Cost

One failed step for a caller that continues without asking, or asks through another client.

## Test

`test_unresolved_outcome_of_a_committed_step_fails_the_next_step` in `tests/client/test_python_restarts.py`.
