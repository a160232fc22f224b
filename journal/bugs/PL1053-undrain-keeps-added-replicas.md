# PL1053: `undrain` of a repaired worker keeps the replicas that the drain has added

## Found by

Independent testing of a fix, on real processes.

## Symptom

A failing worker was drained and repaired without a restart. `undrain` exited with 0, but the placement was not the earlier one.

## Cause

Only a token could clear the worker's failure, and a drained worker gets none.

## Fix

The worker [probes](../worker-state.md#probes) the experts that return to it. If any worker or replica was failing, `undrain` computes the placement once more after those loads.
The first fix made no probe on a worker that had never had a successful call, and so missed the reported case.

## Cost

One more placement change in that case. If the worker's state reaches the root later than its load's confirmation, the further replicas stay.

## Test

`test_undrain_restores_the_placement_of_a_repaired_worker` in `tests/client/test_failing_replicas.py`.
