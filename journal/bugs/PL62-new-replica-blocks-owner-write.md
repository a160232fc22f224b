# PL62: a new replica blocks the owner's write that would reject it

## Found by

Independent testing of the fix of PL60.

## Symptom

An expert's owner called `get_expert_parameters()` 0.4 s after the others, while a replica was being added. The replica then served the checkpoint's weights.

## Cause

PL60's fix made the owner's call wait until the replica was installed.

## Fix

The owner delays its approval, but its call waits only if its own experts change.

## Cost

None.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
