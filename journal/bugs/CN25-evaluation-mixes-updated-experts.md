# CN25: an evaluation without a barrier mixes old and updated experts

## Found by

Review of the history.

## Symptom

A process that evaluated right after its optimizer step got the experts of a slower one from before that one's step.

## Cause

In evaluation, processes do not wait for each other.

## Fix

After a backward pass, background calls of the experts wait until an optimizer has applied their gradients, those are cleared, or the model leaves training mode or closes. A common step on leaving training would deadlock programs in which only one rank evaluates.

## What remains

An update that the process does not announce cannot be awaited: one without a backward pass, or after `model.eval()` or the optimizer's step. Until
that update, the process behaves like one that never changes its experts, and which must serve at once. Such programs need a barrier.

That proof does not cover the timeout. At first, a process whose optimizer step was more than half of `timeout` late served its old experts.
With `timeout=16` and a delay of 12 s, the other process's logits were 47% off, without an error. Since CN62, it refuses the tokens.

## Cost

Evaluating on one rank while another accumulates gradients in training mode waits for half of `timeout`. CN61 and CN62 change the limits of this wait.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_pass_pairing.py`.
