# CN62: an evaluation gets the old experts if an optimizer's step is very late

## Found by

Review of the fixes.

## Symptom

A process's step came later than half of `timeout`. Another's logits were 47% off, with only a logged warning.

## Cause

At its deadline, CN25's wait served the old weights.

## Fix

It raises, which refuses the tokens, and the update stays pending.

## Cost

Evaluating while another process waits in training mode with accumulated gradients, outside a forward pass, raises `TokensRefused`. `model.eval()` in all processes avoids that.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_pass_pairing.py`.
