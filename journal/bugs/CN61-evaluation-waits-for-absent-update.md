# CN61: the evaluation of a parallelized model waits for an update that never comes

## Found by

Independent testing of the connectors.

## Symptom

After a manual update, `autograd.grad` or gradient accumulation, one process's evaluation took half of `timeout` (300 s), even after a barrier. With zero gradients, it did not wait for Adam's step.

## Cause

CN25's wait ended only with an optimizer's step, `model.eval()` or zero gradients.

## Fix

The long wait applies only while an optimizer has an expert with a nonzero gradient. Otherwise it ends after 5 s, and it covers an optimizer's zero gradients. A process that waits for the others in a dispatch serves at once.

## Cost

A process cannot tell a late manual update from none. One that is over 5 s late needs a barrier before the evaluation, as every update did in version 0.3.0. This remains open: `test_evaluation_without_a_barrier_waits_for_a_late_manual_update` is an expected failure.

## Test

`test_evaluation_proceeds_after_a_backward_pass_without_an_optimizer_step`, and the case `update_with_zero_gradients` of `test_evaluation_of_one_rank_waits_for_the_update_of_the_other`, in `tests/test_python_torch_weight_versions.py`.
