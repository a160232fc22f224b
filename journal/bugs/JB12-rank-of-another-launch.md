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
`JOIN`, as for any other overlap of launches. A caller that repeats the step still needs `model_id` to keep different weights apart.

The processes of a parallelized model with a process group also agree on a random id in the group's store, and name their job after it. Its default `model_id` covers all weights of the experts.

## What remains

Launches that have no id, or the same one, cannot be told apart. Take two histories. In one, rank 1 of a launch connects late. In the other, it
crashes before it connects, and rank 1 of the next launch connects at that time. The cluster gets the same messages in both, except for a process id
that it has never seen. The first must commit, since ranks start at different times and in different parent processes, so the second commits too.
Different values of `model_id` or `group_name` keep such launches apart.

The proof covers only processes without a distinguishing id. JB52 adds the ids of other launchers, and those of `torchrun` without `--rdzv-id`.

## Cost

One failed step for a job that is spread over two launches on purpose.

## Test

`test_rank_of_another_launch_joins_although_it_was_awaited` in `tests/client/test_python_restarts.py`.
The expected failure `test_rank_of_another_launch_without_an_id_joins_although_it_was_awaited` in `tests/client/test_python_restarts.py` shows what remains.
`test_each_launch_with_a_process_group_has_its_own_job` in `tests/pytorch/test_python_torch_weight_versions.py` covers the random id.
