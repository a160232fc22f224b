# CN49: a second derivative silently omits the MoE layers

## Found by

Independent testing of the connectors.

## Symptom

A gradient penalty through a parallelized model was off by over 50%, with no error.

## Cause

`once_differentiable` attaches its error to detached tensors, which `autograd.grad` never reaches, while the residual path gives a value.

## Fix

A backward pass with `create_graph=True` raises.

## Cost

It raises also if that graph is never used.

## Test

`test_second_derivative_raises` in `tests/pytorch/test_python_torch_exchange_gradients.py`.
