# CN80: dropout from outside PyTorch gives a new adapter a wrong gradient

## Found by

Independent testing of the fix of CN75.

## Symptom

With a mask from NumPy and a zero-initialized adapter, the backward pass of `exchange` raised nothing.

## Cause

The outputs of two calls are equal, and the detector saw only PyTorch's random operations.

## Fix

A differentiable `exchange` runs the expert function once, on the caller's thread, within the caller's autograd graph ([gradients](../gradients.md)). Nothing is repeated, so the gradient is that of the forward pass's random numbers, and the detector is deleted.

## In version 0.4.0

The backward pass compares the autograd graphs of two more calls: their operations, and checksums of the values that they save.
If these differ, it compares the gradients of two further calls, for each parameter and the rows, and raises if one differs by more than 2^-7, or 2^-4 if the outputs differ too.

Either comparison alone would harm deterministic functions. Their graphs can differ, as in an uninitialized workspace.
And a backward pass calls hooks and custom backward functions, which may accumulate gradients by themselves; so the comparison also scales its output gradients by 2^-64.
That underflows in float16, so a function with that type gets the scale 1, unless it has a custom or compiled backward function.

PyTorch's reentrant checkpoint hides its graph and rejects `autograd.grad`, so the compared calls use a non-reentrant one instead.

## Failed attempts

Custom backward functions in float16 got the scale 2^-8, and a second backward pass with the opposite sign to subtract what the first had accumulated.
In a 16-bit buffer, the two rounded a deterministic function's gradient away, with relative errors of 0.4 to 3.4. That was undone.

## Cost in version 0.4.0

Two more calls of the expert function in each backward pass of `exchange`. If their graphs differ, two more calls and two backward passes, which hooks other than those of parameters see (JB69). Not run on a GPU.
A reentrant checkpoint costs one more call, and its first use wraps `CheckpointFunction.apply`.

## What remained in version 0.4.0

No comparison of calls sees a random choice that is the same in all of them, so a rare one from outside PyTorch raises only in some backward passes.
The compared gradients are zero in a custom or compiled backward function in float16, so a random one raises nothing.
Another library's reentrant checkpoint still hides its graph, as does PyTorch's around `torch.func.grad`. If the visible graphs differ and `autograd.grad` fails, the backward pass only warns, since an error would stop a deterministic function with a workspace.

## Test

`tests/pytorch/test_python_torch_random_experts.py` compares 14 kinds of random experts with plain PyTorch, bit for bit.
