# CN823: a DeepEP test kills a machine before its first step commits

## Found by

The test suite under load.

## Symptom

`destroy` raised `RankLost` for step 0, in 2 of 8 runs.

## Cause

`combine` returns before the commit, so the kill could lose the rank in that step. The error is the documented one; the test was wrong.

## Fix

The test waits for the commit. Its assertions are unchanged.

## Cost

None.

## Test

`test_rank_that_leaves_a_layer_at_its_own_error_pairs_no_other_layers`.
