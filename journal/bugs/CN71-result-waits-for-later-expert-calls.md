# CN71: the result of a finished step waits for the expert calls of later steps

## Found by

An independent retest of the connectors.

## Symptom

With `tensors=True` and gradients enabled, `result(timeout=0.5)` returned after 11.5 s although `done` was true. The outputs were right.

## Cause

CN55's fix calls the expert function when a result is first read, and `expert_concurrency` makes that call wait for running ones.
Queued calls also overtook it, since the thread that released the slot could take it again, and the trace released it after each expert.

## Fix

No call searches for parameters any more ([gradients](../gradients.md)), so reading a result never calls the expert function. The price is the design that was rejected below:
with gradients enabled, the outputs of a worker with `tensors=True` always require gradients, so that `backward` can raise.

## In version 0.4.0

In part. A waiting thread gets the slot before the one that has released it, and the trace keeps it for all experts. So a result no longer waits for queued calls.

The wait for a running call is open, and `torch.no_grad()` avoids it. CN55's fix stays, since without it experts silently get no gradient.

## Failed attempts

Reserving one slot for all experts did not shorten the wait by itself. Three designs were rejected. A trace that starts at `submit` delays the expert calls of earlier steps. One that `done` awaits delays the report of a failed step. One that gives up at the timeout makes the outputs of frozen experts require gradients, as a prototype confirmed.

A trace without a slot passes this bug's test, but exceeds `expert_concurrency`: `test_calls_for_gradients_respect_expert_concurrency` fails.

No order of the calls avoids all of these. Only a call of the function shows whether the output requires gradients. A step that uses only other workers' experts can finish while a call that began before its `submit` has the only slot. Its result must then wait, exceed the limit, or guess.
Raising `OutcomeUnknown` at the timeout was considered and not built: `done` and `result(timeout=0)` would then deny a step that `synchronize` has acknowledged.

## Cost in version 0.4.0

One more lock in each expert call with `tensors=True`.

## Test

`test_result_of_a_finished_step_does_not_wait_for_a_later_one` and `test_backward_without_trainable_names_the_option` in `tests/pytorch/test_python_torch_exchange_gradients.py`.
