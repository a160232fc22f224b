# CN100: a selected parameter that a row of zeros does not reach gets no gradient (partly open)

## Found by

The comparison of CN98's fix with plain PyTorch.

## Symptom

With an expert that branches on its rows, `backward(inputs=[x, weight])` through `exchange` left `weight.grad` at `None`, with no error. It works in version 0.3.0.

## Cause

Since CN19, a pass with selected inputs differentiated only the parameters that the call on a row of zeros had found.

## Fix

The backward function reads the `inputs` of `backward` from the call stack, since autograd denies each node outside its graph.

## What remains

Autograd skips the backward function unless an input of the call needs a gradient, and `autograd.grad` cannot return one for a tensor outside its graph. Version 0.3.0 gives no expert's parameter a gradient in these cases.

## Cost

A dependency on the arguments of PyTorch's `_engine_run_backward`.

## Test

`test_parameter_that_a_row_of_zeros_does_not_reach_may_be_selected` in `tests/pytorch/test_python_torch_accumulator_hooks.py`. The test after it is an expected failure.
