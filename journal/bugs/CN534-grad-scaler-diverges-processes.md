# CN534: with `GradScaler`, processes skip different steps

## Found by

A test with real processes.

## Symptom

After an overflow in one process's experts, the processes had different loss scales and shared weights.

## Cause

`GradScaler` looks only at local gradients.

## Fix

While several processes train experts, its flag of overflow is the maximum over all of them.

## Cost

One small all-reduce for each optimizer and step.

## Test

`tests/pytorch/test_python_torch_gradient_scale.py`: `test_processes_average_clip_and_skip_steps_as_the_plain_model_does`.
