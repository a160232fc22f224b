# JB525: an iteration commits on some ranks only, if their `allow_lost_ranks` differ

## Found by

A test of the client with real processes.

## Symptom

A third rank ended within its block. The rank with `allow_lost_ranks=True` committed, and the other raised.

## Cause

Each client judged the commit step's lost ranks by its own flag.

## Fix

The commit carries the number of ranks that each client needs, and the root [fails it for all](../iteration-records.md) below the highest.

## Cost

The cause of such an `IterationFailed` is a `StepFailed`, not a `RankLost`.

## Test

`test_ranks_that_disagree_on_lost_ranks_have_one_outcome` in `tests/client/test_python_iterations.py`.
