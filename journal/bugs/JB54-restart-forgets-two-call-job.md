# JB54: after a restart, `drain` moves experts out of a two-call job

## Found by

Independent testing of the clients.

## Symptom

After `down` and `up`, and before the job's next dispatch, `drain` moved an expert to a worker outside the job, and reported safe. The job's tokens for it were then refused.

## Cause

The fix of PL18 kept the kind of a job only in the memory of the nodes that had seen one of its barriers.

## Fix

The root records a `JobDispatched` entry at a job's first dispatch. The status and the rebalancer read it from the registry.

## Cost

One log entry for each two-call job, and a trailing field of the snapshot.

## Test

`test_drain_knows_a_two_call_job_after_all_machines_have_restarted` in `tests/placement/test_placement_commands.py`.
