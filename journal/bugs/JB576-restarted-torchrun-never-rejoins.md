# JB576: a process that its own torchrun restarts never rejoins

## Found by

A test of the earlier fixes on real processes.

## Symptom

Two processes shared a job, each under its own torchrun with one `--rdzv-id`. The restarted one formed another job, and no error named the cause.

## Cause

The launch id had the restart count of a single agent, as if that agent ran the whole job.

## Fix

An agent with an `--rdzv-id` and fewer processes than the job has ranks may share the job, so its count is not in the id. A first fix covered only agents with one process.
The process's own ranks cannot refine that: with uneven ranks, the processes of one agent would decide differently.
The timeout for a rank that has never connected names the world, `group_name` and the launch id.

## Cost

If such an agent runs the whole job, with several ranks in a process, its restart continues the launch, as that of a torchrun on several hosts does. It ends all old processes first, so none can pair with a new one, but a step can fail with `JOIN`.

## Test

`test_ranks_of_one_launch_fail_no_step`, `test_restarted_torchrun_of_two_processes_shares_a_job_with_another_one` and `test_timeout_names_the_launch_id_if_a_rank_has_never_connected` in `tests/client/test_python_launches.py`.
