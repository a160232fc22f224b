# CN406: gradient clipping makes the shared weights diverge

## Found by

A test with real processes.

## Symptom

With `Trainer`'s default `max_grad_norm`, the processes' `lm_head.weight` differed after three steps.

## Cause

Each process's norm had only its own experts, so each scaled the shared gradients by another factor.

## Fix

While several processes train experts, `clip_grad_norm_` gathers the experts' norms through `torch.distributed`, and raises without it. `clip_grads_with_norm_` raises unless all processes pass one norm. See [the decision](../saving-and-gradients-of-several-processes.md).

## Cost

One all-reduce of two numbers a process for each call, which all processes must make.

## Test

`tests/pytorch/test_python_torch_gradient_scale.py`: `test_processes_average_clip_and_skip_steps_as_the_plain_model_does`, `test_trainer_with_its_defaults_computes_the_plain_gradients` and `test_clipping_without_a_process_group_raises`.
