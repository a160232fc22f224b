# CN590: a `Trainer` callback measures the norm of all processes' experts

## Found by

A test of the fix of CN406.

## Symptom

A callback that added up the local norms from `clip_grad_norm_(experts, inf)` counted each expert once for each process.

## Cause

The fix of CN406 took any call with `Trainer` in the stack for that class's own.

## Fix

Only the call within `Trainer._get_grad_norm` is collective.

## Cost

None.

## Test

`tests/pytorch/test_python_torch_gradient_scale.py`: `test_trainer_with_its_defaults_computes_the_plain_gradients`.
