# CN19: `autograd.grad(loss, x)` adds to the experts' `.grad`

## Found by

Independent testing of the connectors.

## Symptom

After `autograd.grad` and `backward` through `exchange`, the experts had twice their gradient.

## Cause

The backward function always ran a nested `backward`, which accumulates.

## Fix

If the caller has selected inputs, it runs `autograd.grad` and returns the results, those of the experts' parameters included.

## Cost

The caller's pass reaches the parameters' hooks too (CN91, CN98).

## Test

`test_selected_gradients_leave_the_others_alone` and `test_hook_of_an_expert_applies_once` in `tests/pytorch/test_python_torch_exchange_gradients.py`.
