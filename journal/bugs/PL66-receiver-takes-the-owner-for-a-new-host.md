# PL66: a write directly after a move makes the model inconsistent

## Found by

A test of PL55 that failed on a loaded machine.

## Symptom

All processes overwrote their experts as soon as a move was installed, and a pass raised "Apply the previous placement".

## Cause

The receiver's access ended before its check of the hosts. That check accepted only the hosts of the approved placement, so it took the retiring owner for an unapproved replica.

## Fix

For an expert that it gains, a process also accepts the hosts from before the change.

## Cost

None.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
