# PL890: an intermittent fault of all workers makes the rebalancer move most experts

## Found by

Independent testing of a fix, on real processes.

## Symptom

Three passes failed, one step succeeded, and another pass failed. After the recovery, the rebalancer moved 96 of 128 replicas, and the initial placement stayed rejected.

## Cause

The fix of [PL888](PL888-recovered-workers-lose-their-experts.md) marked an expert that raised in two outages, and one good batch ends an outage. A broken layer looks the same until that layer's next call.

## Fix

When an outage ends, the worker [probes](../worker-state.md#probes) each expert that has failed in it, and only those that fail again are marked.

## Cost

The probes compute up to one pass, in turns with the batches. The worker counts as failing until they have ended.

## Test

`test_intermittent_outage_of_a_worker_marks_no_expert` in `tests/client/test_failing_replicas.py`.
