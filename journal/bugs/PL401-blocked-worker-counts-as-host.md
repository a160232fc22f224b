# PL401: a blocked worker that is hedged around counts as a host

## Found by

Independent testing of placements, on real processes.

## Symptom

`drain`, `down --if-safe` and the rebalancer left it as an only replica, and every later step timed out.

## Cause

Only a recorded timeout made a worker unavailable, and hedges prevented it.

## Fix

A worker that stays silent after its requests were hedged or cancelled is unavailable; see [worker-state.md](../worker-state.md).

## Cost

A call that takes 1 s more than four usual ones is listed under `absent_workers` while it lasts, and can start a repair.

## Test

`test_drain_leaves_no_expert_on_only_a_faulty_worker`, `test_drain_waits_for_the_worker_that_a_stuck_step_waits_for` in `tests/client/test_worker_state.py`, and `test_faulty_worker_makes_its_other_replica_the_last_host` in `tests/operations/test_stop_checks_of_workers.py`.
