# CN22: training only experts fails when a rank receives no row

## Found by

Independent testing of the connectors.

## Symptom

On a healthy cluster, one rank got `TokensRefused` and the other `StepFailed` in `backward`. In evaluation mode, `backward` silently skipped the experts.

## Cause

With frozen inputs, a rank recorded a layer only if its own experts had run.

## Fix

If a process has a trainable expert, each layer's rows require a gradient.

## Cost

The first layer also returns the gradient of its rows.

## Test

`test_experts_alone_train_although_a_rank_receives_no_row` and `test_backward_in_evaluation_mode_raises_if_only_the_experts_and_the_head_train` in `tests/pytorch/test_python_torch_expert_parameters.py`.
