# CN61: the evaluation of a parallelized model waits for an update that never comes

## Found by

Independent testing of the connectors.

## Symptom

After a manual update, `autograd.grad` or gradient accumulation, one process's evaluation took half of `timeout` (300 s), even after a barrier. With zero gradients, it did not wait for Adam's step.

## Cause

CN25's wait ended only with an optimizer's step, `model.eval()` or zero gradients.

## Fix in version 0.4.0

The long wait applies only while an optimizer has an expert with a nonzero gradient. Otherwise it ends after 5 s, and it covers an optimizer's zero gradients. A process that waits for the others in a dispatch serves at once.

An optimizer's step or cleared gradients ended the wait before the process had written experts that the optimizer lacks, by hand or from master weights. They no longer do if the process's optimizers omit a trainable expert.

## Failed attempts

Applying that rule only if an optimizer has wider parameters missed master weights of the experts' own dtype, and a manual update after the step of the other parameters.

## What that left

A manual update needs a barrier before the evaluation, as every update did in version 0.3.0, if it is over 5 s late, follows the step of the experts' own optimizer, or follows the clearing of their gradients in a process without an optimizer. In the last two cases, a wait of 5 s would delay the ordinary programs, whose update is complete at that point.

No wait fixes that. Take two programs in which a process blocks in its own code at the same point after a backward pass. In the first it then writes its experts. In the second it never does, and waits for the other process's evaluation. Until the write, Hulmesh sees the same calls and tensors in both. Serving at any time is wrong for a first program that writes later, and never serving fails the second, which is correct and was this bug's symptom. Only a call that ends the update, such as `model.eval()`, tells them apart, and version 0.3.0 requires none.

## Its cost

If the optimizers omit a trainable expert, the first evaluation after a backward pass waits 5 s for a process that stays in training mode outside a forward pass. Its wait also searches the process for optimizers if the gradients are cleared.

## Fix

The [design](../moving-experts.md) replaces the above. In training no worker runs. A process computes its experts within its own passes or `join_passes()`, and so after any update that precedes those in its program.

## Test

`test_uneven_evaluation_follows_a_late_manual_update` in `tests/pytorch/test_python_torch_pass_pairing.py`.
