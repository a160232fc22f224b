# PL804: a broken worker on probation replaces a replica that `--min-replicas` requires

## Found by

Independent testing of the fix of PL571, on real processes.

## Symptom

The rebalancer moved four experts to a broken worker, and dropped their second healthy replica. A healthy worker then exited, and 160 of 256 tokens were refused.
By the code, `place --apply`, `undrain` and a repair could make that worker an only replica.

## Cause

Probation made the worker available, so each reader of that state needed an exception of its own, and most had none.

## Fix

A worker on probation is not available. Only the rebalancer's search may choose it, and `KeepServingHosts` then keeps every serving replica that the redundancy requires. See [the design](../worker-state.md#probation).

## Cost

Such a worker stays in `absent_workers` until a call succeeds. Without the rebalancer, one that has no experts needs `undrain`, an explicit further replica, `set_model_id` or a restart.

## Test

`RebalancerTest.WorkerOnProbationGetsReplicasButReplacesNoRequiredOne`, and `test_no_command_relies_on_a_worker_on_probation` and `test_undrain_gives_a_failing_worker_only_further_replicas` in `tests/client/test_worker_state.py`.
