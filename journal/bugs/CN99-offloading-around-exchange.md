# CN99: two kinds of offloading fail with the backward pass of `exchange`

## Found by

Independent testing of the fix of CN98.

## Symptom

A backward pass within `save_on_cpu` never freed activations of CPU experts. An expert whose `.data` was an empty placeholder between the passes raised "invalid gradient". Both work in version 0.3.0.

## Cause

`save_on_cpu` keeps a CPU output itself, so a graph has a cycle until its backward pass, which the two calls of CN80 never get.
Since CN19, the caller's graph holds an accumulator with the placeholder's shape.

## Fix

A differentiable `exchange` runs the expert function once, on the caller's thread, within the caller's autograd graph ([gradients](../gradients.md)). Each graph gets its backward pass, so the wrappers of `save_on_cpu` and of the pack hook are deleted, with the leak that depended on them.

## In version 0.4.0

While Hulmesh calls an expert with gradients, the active pack hook and that of a `save_on_cpu` within the expert get detached tensors. No hook is added otherwise, since `torch.func.grad` would reject it.

The call keeps the accumulators from its search for parameters, which have the real shapes.

## Cost in version 0.4.0

The first call with gradients wraps `save_on_cpu.__enter__`. The leak remains with a version of PyTorch that does not expose its active hooks.

## Test

The last two tests of `tests/pytorch/test_python_torch_accumulator_hooks.py`.
