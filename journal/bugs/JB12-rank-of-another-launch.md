# JB12: a process of a new launch silently takes an awaited rank

## Found by

Review of the history.

## Symptom

One rank of a launch never connected, and the others still waited. A process of the next launch took that rank, and its first step mixed the
weights of both.

## Cause

It looked like the old launch's late rank.

## Fix

A client's description has a hash of `TORCHELASTIC_RUN_ID`. A client whose id differs from that of a live peer joins, so one step fails with
`JOIN`, as for any other overlap of launches. Without an id, the case cannot be told from a late rank. A caller that repeats the step still
needs `model_id` to keep different weights apart.

## Cost

One failed step for a job that is spread over two launches on purpose.

## Test

`test_rank_of_another_launch_joins_although_it_was_awaited` in `tests/test_python_restarts.py`.
