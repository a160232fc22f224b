# PL70: a write through the modules misses a prepared replica

## Found by

An independent retest of the fix of PL58.

## Symptom

Processes overwrote selected experts through `named_modules()` while a change added replicas of them. All passes then raised.

## Cause

Only a listing of a layer's parameters waited for the decision, so a listing of its modules omitted the prepared experts.

## Fix

`named_modules()` and `apply()` wait too. `children()` and indexing of `local_experts` still do not, since `train()` and `eval()` use the former.

## Cost

`buffers()` lists the modules, so it also waits, and delays a move by up to 1 s.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
