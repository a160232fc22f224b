# CN100: a selected parameter that a row of zeros does not reach gets no gradient

## Found by

The comparison of CN98's fix with plain PyTorch.

## Symptom

With an expert that branches on its rows, `backward(inputs=[x, weight])` through `exchange` left `weight.grad` at `None`, with no error. It works in version 0.3.0.

## Cause

Since CN19, a pass with selected inputs differentiated only the parameters that the call on a row of zeros had found.

## Fix

A differentiable `exchange` runs the expert function once, on the caller's thread, within the caller's autograd graph ([gradients](../gradients.md)). Every parameter that the real rows reach is in that graph.

## In version 0.4.0

The backward function reads the `inputs` of `backward` from the call stack, since autograd denies each node outside its graph.

## What remained in version 0.4.0

Autograd skips the backward function unless an input of the call needs a gradient, and `autograd.grad` cannot return one for a tensor outside its graph. Version 0.3.0 gives no expert's parameter a gradient in these cases.

## Cost in version 0.4.0

A dependency on the arguments of PyTorch's `_engine_run_backward`.

## Test

`test_parameter_that_a_row_of_zeros_does_not_reach_may_be_the_only_input` in `tests/pytorch/test_python_torch_accumulator_hooks.py`.
