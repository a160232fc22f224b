# PL881: one client's invalid rows block `drain` until a worker restarts

## Found by

Independent testing of a fix, on real processes.

## Symptom

An expert raised for a client's NaN rows, and the rebalancer moved it through all four workers. Long after the input had ended, `drain` of its host failed, although `status` showed no problem.

## Cause

Three failed calls marked a replica, whatever their input. The mark stayed after the expert had moved away, and only a token could clear it.

## Fix

Only a failed [probe](../worker-state.md#probes) marks a replica, so invalid rows move nothing. A command may return an expert to a marked worker if no other has room.
The worker probes it after the load, and its node rejects the change if that fails. The command then tries the other marked workers.

## Cost

One more call for every three that raise, and one for each failing replica that a placement change would rely on. A worker keeps one row for each rank. Without failures, the client's CPU time for a step and the time of `drain` and `undrain` stayed within the noise of a loaded host, on 4 and 32 machines (two runs each, which differed by up to 1.9 times for one version).

## Test

`test_invalid_rows_of_a_client_mark_no_replica` and `test_drain_returns_an_expert_to_a_worker_that_passes_its_probe` in `tests/client/test_failing_replicas.py`.
