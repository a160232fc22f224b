# JB418: restarts of a client's machines in turn fail an iteration that allows lost ranks

## Found by

A check of recorded histories.

## Symptom

All ranks raised `IterationFailed`, although each client had a rank in every step.

## Cause

The test for a lost client, which is meant for one step, got the union of all steps' lost ranks.

## Fix

That test applies only to the entry and the commit. A step that loses a whole client raises by itself.

## Cost

None.

## Test

`test_iteration_knows_the_ranks_that_its_steps_have_lost` in `tests/client/test_python_iterations.py`.
