# CN53: another job's step times out after a backward pass without an optimizer step

## Found by

Independent testing of the connectors.

## Symptom

After manual SGD, `autograd.grad`, or training only the router, an evaluation by another job ended in `TIMEOUT`, even after a barrier.

## Cause

CN43's fix made the worker wait for an update, which it inferred from gradients and optimizer steps. It cannot know that none follows, or which job's tokens it delays.

## Fix

Workers no longer wait. In a job with several clients, the first call after a backward pass is preceded by an empty step, and an `exchange` is sent only after that step has ended. CN66 describes how the ranks' calls stay paired.

## Cost

One empty step for each backward pass, for which `submit` waits. Another job needs a barrier to get the updated experts, as in version 0.3.0.

## Test

`test_other_job_is_served_after_a_backward_pass` and `test_calls_stay_paired_if_the_first_one_after_a_backward_pass_fails` in `tests/pytorch/test_python_torch_exchange_gradients.py`, and the tests of CN43.

## Superseded

`exchange` no longer takes a barrier step after a backward pass ([iterations](../iterations.md)). That step is deleted, with the tests of its mechanism.
