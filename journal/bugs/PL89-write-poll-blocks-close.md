# PL89: the poll for writes blocks `close(wait=False)`

## Found by

Independent testing of the fix of PL72, which caused it.

## Symptom

A process approved a slow move, lost its machine and wrote an expert. `close(wait=False)` then took `timeout`, 60 s, instead of 2 s.

## Cause

The polling thread held the declaration's lock while its marker connected, and `ReplicaGuard.close` waits for that lock and that thread.

## Fix

That thread's connections time out after 5 s, and the next poll retries.

## Cost

`close` can still wait for those 5 s. If a connection takes longer, only an expert call declares the write reliably, as before the fix of PL72.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
