# CN99: two kinds of offloading fail with the backward pass of `exchange` (open)

## Found by

Independent testing of the fix of CN98.

## Symptom

A backward pass within `save_on_cpu` never freed activations of CPU experts. An expert whose `.data` was an empty placeholder between the passes raised "invalid gradient". Both work in version 0.3.0.

## Cause

Both causes are from reading the code. `save_on_cpu` keeps a CPU output itself, so a graph has a cycle until its backward pass, which the two calls of CN80 never get.
Since CN19, the caller's graph holds an accumulator with the placeholder's shape.

## Fix

Not attempted. Those two fixes stay, since their bugs gave wrong gradients with no error. The calls of CN80 could run under hooks that detach, but `torch.func.grad` in an expert rejects any such hooks.

## Test

The last two tests of `tests/test_python_torch_accumulator_hooks.py` are expected failures.
