# CN3: experts that move after the optimizer's creation get no update

## Found by

Independent testing of the connectors.

## Symptom

The moved experts got gradients, but the optimizer had the old parameters, so they never changed.

## Cause

A move replaces `Parameter` objects, and the placement is fixed only from the first backward pass on.

## Fix

A process keeps weak references to its dropped trainable parameters. If one survives a garbage collection, a training pass rejects its step on all ranks and asks for a new optimizer.

## Cost

Any other reference to a dropped parameter raises too.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
