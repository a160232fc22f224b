# PL888: after a transient fault of all workers, the rebalancer moves almost every expert

## Found by

Independent testing of the fix of PL660, on real processes.

## Symptom

All workers raised for three passes over 8 layers. Once they worked again, the rebalancer moved 107 to 112 of 128 replicas, and the initial placement was rejected from then on.

## Cause

The failures of a whole worker also counted for each of its experts. The first good batch, of layer 0, published those of all other layers as failing replicas.

## Fix

When an outage ends, the worker probes the experts that have failed in it, as for [PL890](PL890-intermittent-outage-marks-experts.md).

## Test

`test_outage_of_a_whole_worker_marks_only_experts_that_fail_again` in `tests/client/test_failing_replicas.py`.
