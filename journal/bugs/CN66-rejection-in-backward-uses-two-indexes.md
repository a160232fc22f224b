# CN66: `reject_step` in a backward pass shifts the ranks' iterations

## Found by

An independent retest of the connectors.

## Symptom

One rank raised between two layers of its backward pass and rejected the step. Afterwards its iteration n paired with the others' n + 1. An `OutcomeUnknown` in the last empty step of a pass had the same effect.

## Cause

With CN53's fix, the first call after a backward pass used two call indexes. Each rank decides by itself that its pass has ended, so after an exception some used two and others one.

## Fix

Only `exchange` and `submit` take the barrier step, and if it fails, it is the step of the call. It commits only if all ranks take it, so all use the same number of indexes. The first call after a failed step waits for all ranks anyway.

## Failed attempts

Requesting the barrier at the end of the whole pass was rejected: an exception after the last layer has the same effect. Without the barrier, a worker must infer the update from gradients, which serves old experts with master weights and no fault.

## Cost

One query of an outcome after each barrier step, which can exceed the call's timeout by 5 s. If the ranks disagree on the end of a pass and none rejects the step, one call fails with `MISMATCH` on all of them. CN72 covers a rank that gets no outcome.

## Test

`test_rejection_in_a_backward_pass_fails_one_call`, `test_calls_stay_paired_if_one_rank_misses_the_outcome_of_a_backward_pass` and `test_synchronize_raises_the_failure_of_a_dropped_step_after_a_backward_pass` in `tests/pytorch/test_python_torch_exchange_gradients.py`.

## Superseded

`exchange` no longer takes a barrier step after a backward pass ([iterations](../iterations.md)). That step is deleted, with the tests of its mechanism.
