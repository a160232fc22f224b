# JB576: a process that its own torchrun restarts never rejoins

## Found by

A test of the earlier fixes on real processes.

## Symptom

Two processes shared a job, each under its own torchrun with one `--rdzv-id`. The restarted one formed another job, and no error named the cause.

## Cause

The launch id had the restart count of a single agent, as if that agent ran the whole job.

## Fix

An agent with one process cannot run a whole job with peers, so its count is not in the id. The timeout for a rank that has never connected names the world, `group_name` and the launch id.

## Cost

Several one-host torchruns with several processes each need `HULMESH_LAUNCH_ID` to share a job across restarts: a process cannot tell them from one that runs the whole job.

## Test

`test_ranks_of_one_launch_fail_no_step` and `test_timeout_names_the_launch_id_if_a_rank_has_never_connected` in `tests/client/test_python_launches.py`. The remaining case is an expected failure there.
