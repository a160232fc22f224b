# JB402: an iteration index commits twice

## Found by

Review of the promises, and a test with a paused process.

## Symptom

With `allow_lost_ranks=True`, rank 0 committed index 1 alone and died. Rank 1 resumed, and committed index 1 again.

## Cause

Only the live ranks knew the index.

## Fix

The job records its latest committed index, and the root fails a lower or equal one with `next_index`. [The design](../iteration-records.md) has the details.

## Cost

The snapshot has a further trailing field, with 32 bytes for each group that runs iterations. A program can no longer repeat a committed index.

## Test

`test_returning_rank_does_not_commit_an_iteration_again` in `tests/client/test_python_iterations.py`.
