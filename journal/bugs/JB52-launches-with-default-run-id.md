# JB52: launches without their own run id are not told apart

## Found by

Review of the fix of JB12.

## Symptom

As in JB12, a process of a new launch took an awaited rank, and its sum had a term of the old launch. That happened under `srun`, under `mpirun`, after a restart by
torchrun, and under torchrun with `--master-port` or several nodes, where every launch has the run id `none`.

## Cause

The launch's id was only `TORCHELASTIC_RUN_ID`.

## Fix

A client has several named ids, and is of another launch if one that both clients have differs. Without an explicit run id, those are the Slurm job with its
restart count, the PMIx namespace, and torchrun's port. The restart count and the log directory of a torchrun agent are compared only between processes of one node
rank, since the agents of a launch do not agree on them. `SLURM_STEP_ID` is not used, since a launch may have a step for each host or rank.

Two launches remain alike if they are steps of one Slurm job, or static torchrun launches with the same port and no `--rdzv-id` whose live processes share no node.

## Cost

One failed step for a job that is spread over two such launches on purpose, unless they get the same run id.

## Test

`test_rank_of_another_launch_joins_although_it_was_awaited` and `test_ranks_of_one_launch_fail_no_step` in `tests/client/test_python_restarts.py`.
