# CN72: a rank that cannot learn the failure of a barrier step is one call ahead

## Found by

Review of CN66's fix.

## Symptom

The barrier step after a backward pass fails, and one rank gets no outcome for it, or is interrupted, while the others do. Their next call fails too, and ranks that skip a batch after each failure then pair different batches.

## Cause

The call uses a second index only if the barrier step has committed. A rank without its outcome, 5 s after the call's timeout at the latest, assumes that it has.

## Fix

The client keeps such a barrier step, and its next call asks for the outcome again. If the step has failed, it is the step of that call, which uses no index. All ranks then have two failed calls on two indexes. A call that still gets no outcome is rejected and raises `Unavailable`, so no step commits while the rank may be ahead. `synchronize` and a `JOIN` align the ranks by themselves, so the client then forgets the step.

## Cost

One more call fails, also if all ranks have missed the outcome. Its query can exceed a timeout below 5 s.

## Test

`test_calls_stay_paired_if_one_rank_misses_the_failure_of_the_barrier_step`, `test_interrupt_in_a_barrier_step_that_commits_fails_one_call` and `test_join_after_a_barrier_step_without_an_outcome_fails_no_further_call` in `tests/pytorch/test_python_torch_exchange_gradients.py`. As an expected failure, the first one required the next call to succeed, whose index the rank has already used. It now requires the exact sequence of failed and correct batches, the same on both ranks.

## Superseded

`exchange` no longer takes a barrier step after a backward pass ([iterations](../iterations.md)). That step is deleted, with the tests of its mechanism.
