# PL890: an intermittent fault of all workers makes the rebalancer move most experts

## Found by

Independent testing of a fix, on real processes.

## Symptom

Three passes failed, one step succeeded, and another pass failed. After the recovery, the rebalancer moved 96 of 128 replicas, and the initial placement stayed rejected.

## Cause

The fix of [PL888](PL888-recovered-workers-lose-their-experts.md) marked an expert that raised in two outages, and one good batch ends an outage. A broken layer looks the same until that layer's next call.

## Fix

When an outage ends, the worker [probes](../worker-state.md#probes) each expert that has failed in it, and only those that fail again are marked.

That left 64 to 128 moves in 6 of 8 further runs of this case and PL888's, and the old code moved experts in 7 of 8: the workers begin and cease to fail up to two steps apart, and the rebalancer emptied the late ones.
It now waits until others have served without a failing worker for two steps and a second. Eight runs then moved nothing.

## Cost

The probes compute up to one pass, in turns with the batches. The worker counts as failing until they have ended. A single failing worker is replaced two steps and a second later.

## Test

`test_intermittent_outage_of_a_worker_marks_no_expert` in `tests/client/test_failing_replicas.py`, and `RebalancerTest.OutageThatWorkersNoticeAStepApartMovesNothing`.
