# PL86: after `drain`, the moved experts get no update

## Found by

Independent testing of the connectors.

## Symptom

Processes created their optimizers, and a machine was drained. Its experts got gradients in their new processes but never changed, with no error.

## Cause

CN3's check for dropped parameters ran only in a process with trainable experts, and a drained one has none. No receiver checked its own optimizer, which can be older than the owner's.

## Fix

A process without experts runs that check too. It first removes the dropped parameters and their modules from the ignored ones of `FullyShardedDataParallel`, whose references made it raise for good.

A receiver records the optimizers that exist at the switch. Its next training pass raises if a gained trainable parameter is in no optimizer, and one of the recorded ones has another of its experts. If it had no experts, any parameter of the model counts.

## Cost

One scan of the garbage collector's objects at each switch that adds experts to a process that has accessed its experts or has none.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
