# OP575: the job of a crashed launch keeps the status critical

## Found by

A test of the earlier fixes on real processes.

## Symptom

After a machine had died with a process of a two-call job, `status --check` reported `unhosted_experts` for all later launches.

## Cause

A launch with another id no longer supersedes the old job. That job has no connected rank, so the status took it for one that uses workers.

## Fix

A job whose ranks are all lost needs no hosts.

## Cost

The job stays listed, since its client may return, until the limit on jobs evicts it.

## Test

`test_job_of_a_crashed_launch_needs_no_workers` in `tests/client/test_worker_state.py`.
