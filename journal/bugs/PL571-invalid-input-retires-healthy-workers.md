# PL571: invalid rows retire healthy workers permanently

## Found by

A test of the earlier fixes on real processes.

## Symptom

Steps with a row for which the expert function raises made the rebalancer move all experts to one worker. The other three stayed failing.

## Cause

Only a successful call ended the state, and a worker without experts gets no call.

## Fix

A failing worker without experts is on probation after 10 s, doubling up to an hour. [The design](../worker-state.md#probation) has the details.

## Cost

Invalid rows still move experts while they arrive. A broken worker loads experts once in each probation.

## Test

`test_failing_worker_without_experts_gets_a_probation` in `tests/client/test_worker_state.py`.
