# PL54: `undrain` gives a frozen model trainable experts

## Found by

Independent testing of the clients.

## Symptom

A process started on a drained machine, and PEFT froze its model. After `undrain` its experts were trainable, and the adapter's training changed them.

## Cause

A new expert took `requires_grad` from the other experts of its layer (CN59). Without any, it kept the value from the time of `parallelize`.

## Fix

The process takes the flags of the other processes' experts. CN86 has the mechanism, its cost and its open part.

## Failed attempts

Inferring the flags from the layer's other parameters caused CN86.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
