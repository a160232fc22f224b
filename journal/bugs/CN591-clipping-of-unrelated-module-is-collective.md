# CN591: clipping an unrelated module is collective

## Found by

A test of the fix of CN406.

## Symptom

One process clipped a linear probe. It blocked, or its hidden all-reduce paired with the program's.

## Cause

The fix of CN406 made every call collective, whatever its parameters.

## Fix

A call of `clip_grad_norm_` or `GradScaler` is collective only with a parameter of the model, or with none at all.

## Cost

A process without trainable experts raises for such a call, since the others may have added their experts to it.

## Test

`tests/pytorch/test_python_torch_gradient_scale.py`: `test_processes_average_clip_and_skip_steps_as_the_plain_model_does`.
