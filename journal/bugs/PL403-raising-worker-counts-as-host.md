# PL403: a worker that always raises becomes an only replica

## Found by

Independent testing of placements, on real processes.

## Symptom

After a change by the rebalancer, tokens were refused, and no repair followed.

## Cause

Failed calls did not affect a worker's availability.

## Fix

After three batches without an output, the worker does not count as a host until a call succeeds; see [worker-state.md](../worker-state.md).

## Cost

A failing worker that has lost all its experts needs a restart or `set_model_id`. One that raises for only some experts still counts.

## Test

`test_rebalancer_replaces_a_faulty_only_replica`, `test_drain_leaves_no_expert_on_only_a_faulty_worker` in `tests/client/test_worker_state.py`.
