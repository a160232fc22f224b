# JB47: `OutcomeUnknown` counts as seeing a failure

## Found by

Independent testing of the clients.

## Symptom

A rank cancelled a step, got `OutcomeUnknown` from `result`, and went on with its next call. Its peer got `StepFailed`, synchronized and
restarted. The two different positions committed as one step. Ctrl-C and a step's own timeout had the same effect.

## Cause

JB42 exempted only `cancel` itself. Any exception of the call counted as noticing its failure, also one that tells no outcome.

## Fix

With peers, an `OutcomeUnknown` or an interrupt counts only once `get_outcome` or `synchronize` has told the failure. Until then, later calls
fail with the cancelled step.

## Cost

With peers, one more step fails for a caller that goes on without asking.

## Test

`test_outcome_unknown_does_not_count_as_seeing_the_failure` in `tests/client/test_python_restarts.py`.
