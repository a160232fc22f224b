# CN61: the evaluation of a parallelized model waits for an update that never comes (partly open)

## Found by

Independent testing of the connectors.

## Symptom

After a manual update, `autograd.grad` or gradient accumulation, one process's evaluation took half of `timeout` (300 s), even after a barrier. With zero gradients, it did not wait for Adam's step.

## Cause

CN25's wait ended only with an optimizer's step, `model.eval()` or zero gradients.

## Fix

The long wait applies only while an optimizer has an expert with a nonzero gradient. Otherwise it ends after 5 s, and it covers an optimizer's zero gradients. A process that waits for the others in a dispatch serves at once.

An optimizer's step or cleared gradients ended the wait before the process had written experts that the optimizer lacks, by hand or from master weights. They no longer do if the process's optimizers omit a trainable expert.

## Failed attempts

Applying that rule only if an optimizer has wider parameters missed master weights of the experts' own dtype, and a manual update after the step of the other parameters.

## What remains

A manual update needs a barrier before the evaluation, as every update did in version 0.3.0, if it is over 5 s late, follows the step of the experts' own optimizer, or follows the clearing of their gradients in a process without an optimizer. In the last two cases, a wait of 5 s would delay the ordinary programs, whose update is complete at that point.

No wait fixes that. Take two programs in which a process blocks in its own code at the same point after a backward pass. In the first it then writes its experts. In the second it never does, and waits for the other process's evaluation. Until the write, Hulmesh sees the same calls and tensors in both. Serving at any time is wrong for a first program that writes later, and never serving fails the second, which is correct and was this bug's symptom. Only a call that ends the update, such as `model.eval()`, tells them apart, and version 0.3.0 requires none.

## Cost

If the optimizers omit a trainable expert, the first evaluation after a backward pass waits 5 s for a process that stays in training mode outside a forward pass. Its wait also searches the process for optimizers if the gradients are cleared.

## Test

`test_evaluation_proceeds_after_a_backward_pass_without_an_optimizer_step`, `test_evaluation_waits_for_the_copy_of_master_weights`, `test_evaluation_waits_for_a_manual_update_after_the_step_of_another_optimizer`, and the case `update_with_zero_gradients` of `test_evaluation_of_one_rank_waits_for_the_update_of_the_other`, in `tests/pytorch/test_python_torch_weight_versions.py`. `test_evaluation_without_a_barrier_waits_for_a_late_manual_update` is an expected failure.
