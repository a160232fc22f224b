# OP93: a restarted process serves the checkpoint's weights of an absent one's modified experts

## Found by

Independent testing of the fix of CN65.

## Symptom

A process had declared a change of its experts, and its machine was down. A placement gave them to a rank whose process had closed. That rank called
`parallelize` again, and the others got the checkpoint's logits until the owner returned.

## Cause

The root rejected new replicas of modified experts only for attached receivers. A returning process checks the placements that it has missed, but a
new one accepts its first.

## Fix

While any process of the model is attached, the root rejects them for absent receivers too. With none attached, a new process discards the change.

## Cost

Such a placement waits for the owner's restart.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
