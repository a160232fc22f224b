# CN43: a training loop through `exchange` computes with the previous iteration's experts

## Found by

Independent testing of the connectors.

## Symptom

The faster rank's outputs came from the slower rank's experts before their update, with no error.

## Cause

A one-call step has no barrier, so a worker serves before its process has made the call.

## Fix

After a backward pass, also one of `dispatch` and `combine`, the worker's background calls wait as in CN25, or until its client's next `exchange`. An extra step as a barrier was rejected: after a failure or a timeout, the ranks would disagree on their call indexes. CN53 replaces this fix with such a step.

## Cost

Another job's tokens wait for the update too, at most for the client's timeout. A two-call layer with frozen inputs takes one more empty step.

## Test

`test_next_exchange_has_the_updated_experts_of_a_slower_rank` and `test_exchange_after_a_two_call_backward_has_the_updated_experts` in `tests/pytorch/test_python_torch_exchange_gradients.py`.
