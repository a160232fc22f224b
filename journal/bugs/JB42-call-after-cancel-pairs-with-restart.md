# JB42: a call after `cancel` pairs with a peer's restarted pass

## Found by

Independent testing of the core.

## Symptom

A rank cancelled a pipelined step and submitted its next one. Its peer got `StepFailed`, synchronized and restarted. The two different
positions committed as one step.

## Cause

A cancellation counted as seeing the failure, although it raises nothing and its step may still commit. `synchronize` did not raise that
failure either.

## Fix

With peers, it counts only once `get_outcome` or `synchronize` has told the caller. Until then, later calls fail with the
cancelled step, and `synchronize` raises its failure. The simulator's callers now cancel and go on too. JB47 extends this to `result` and to
interrupts.

## Cost

With peers, the step after an unresolved cancellation fails.

## Test

`test_call_after_cancel_never_pairs_with_the_restarted_pass_of_the_peer` in `tests/client/test_python_restarts.py`.
