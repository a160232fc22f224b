# CN72: a rank that cannot learn the failure of a barrier step is one call ahead

## Found by

Review of CN66's fix.

## Symptom

The barrier step after a backward pass fails, and one rank gets no outcome for it, or is interrupted, while the others do. Their next call fails too, and ranks that skip a batch after each failure then pair different batches.

## Cause

The call uses a second index only if the barrier step has committed. A rank without its outcome, 5 s after the call's timeout at the latest, assumes that it has.

## Fix

None; the bug is open. A fix needs a step that waits for all ranks within one index, which is a change of the protocol.

## Cost

None.

## Test

`test_calls_stay_paired_if_one_rank_misses_the_failure_of_the_barrier_step` in `tests/test_python_torch_exchange_gradients.py`, an expected failure.
