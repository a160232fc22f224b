# PL406: the rebalancer never replaces an only replica that times out

## Found by

Independent testing of placements, on real processes.

## Symptom

Every step timed out, although `status` listed the experts as unhosted.

## Cause

The rebalancer looked at the hosts only after a committed step.

## Fix

While the latest step has failed, it also looks whenever a further worker becomes busy. The outcome precedes that news, so one look at the outcome would miss it.

## Cost

None.

## Test

`test_rebalancer_replaces_a_faulty_only_replica` in `tests/client/test_worker_state.py`.
