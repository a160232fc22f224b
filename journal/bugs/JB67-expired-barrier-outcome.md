# JB67: all calls fail once the outcome of a barrier step has expired

## Found by

Review of CN72's fix. Reproduced on two machines, with 1.2 million steps of other jobs in 12 minutes.

## Symptom

Ctrl-C ended the first call after a backward pass, and the job stayed idle until the cluster had deleted the outcome of that call's barrier step.
Every later call raised `ResultExpired`, and failed the peers' step, until the rank called `synchronize`.

## Cause

Each call asked the cluster for that outcome again, although the client had received it long before.

## Fix

If the cluster's outcome has expired, the call uses the client's own copy. A client that never received one still raises, since it cannot tell its next index.

## Cost

The C++ API has one more method, `PendingStep::IsCommitted`.

## Test

`test_expired_outcome_of_a_barrier_step_fails_no_further_call` in `tests/pytorch/test_python_torch_exchange_gradients.py`.

## Superseded

`exchange` no longer takes a barrier step after a backward pass ([iterations](../iterations.md)). That step is deleted, with the tests of its mechanism.
