# PL67: the exit waits for a dead process whose experts have moved

## Found by

A comparison with version 0.3.0 under the rebalancer.

## Symptom

A process was killed, and the rebalancer replaced its experts. The others then did not exit before `timeout`, 600 s by default.

## Cause

A process counted as alive unless the status listed its worker as absent. That list omits the machines without experts.

## Fix

A process without experts counts as alive only while the status has its job.

## Cost

One placement request for each poll in that case.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
