# PL500: after `recover` has reverted the placement, a running worker serves experts that it has not loaded

## Found by

A test of recovery with real processes.

## Symptom

Workers with `fixed_placement=True` reconnected after `recover`, and computed the old placement's experts with the weights of the new one.

## Cause

Each check compared the worker with the recovered log, which had neither the change nor the worker.

## Fix

The log stores the position of its latest recovery. A client that connected earlier is rejected if it has a fixed placement, or is a worker without `load_fn`.

## Cost

Such clients must be restarted after every recovery, as the manual already said. The snapshot has a further trailing field.

## Test

`test_worker_that_cannot_load_experts_is_rejected_after_a_recovery` in `tests/etcd/test_etcd_recovery.py`.
