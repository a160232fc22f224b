# PL59: `undrain` fails if only one process has frozen its model

## Found by

Independent testing of the fix of CN86.

## Symptom

Only the generating process had called `requires_grad_(False)`. `undrain` of another machine exited with 1.

## Cause

A process without experts rejected a placement whenever the other processes' flags differed.

## Fix

It then uses the flags that it last knew, if it has frozen nothing (PL61). Otherwise it still rejects the placement, since the caller may have changed its selection.

## Cost

While the others differ, a process without experts misses a change that concerns only the experts' flags, as in CN86.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
