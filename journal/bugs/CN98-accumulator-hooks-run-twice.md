# CN98: a backward pass through `exchange` runs the hooks of an expert's accumulator twice

## Found by

Independent testing of the fix of CN91.

## Symptom

`DistributedDataParallel` around a model with its experts raised "Expected to mark a variable ready only once". A hook that averages the gradient gave 0.5 instead of 1, with no error. Both work in version 0.3.0.

## Cause

Since CN19, the experts' parameters are inputs of the call. The nested backward pass ran their accumulators, and the caller's pass ran them again.

## Fix

A differentiable `exchange` runs the expert function once, on the caller's thread, within the caller's autograd graph ([gradients](../gradients.md)). There is no nested backward pass, and no hook is wrapped.

## In version 0.4.0

The backward function returns their gradients to the caller's pass, where that is equivalent.

It is not with a tensor hook, or with a custom backward function, which may read `grad`. Those keep the nested pass, and the caller's pass skips the parameter's Python hooks if it has no gradient, as it does for an expert without tokens.
A multi-gradient hook counts such calls, so only its callback is skipped.

The C++ hooks of `DistributedDataParallel` cannot be skipped, so a call within its forward pass always returns the gradients.

## What remained in version 0.4.0

Without `static_graph=True`, it raises with a reentrant checkpoint. One within the expert rejects `autograd.grad`. One around the call repeats it outside that forward pass, so an expert that keeps the nested pass runs the hooks twice.

Compiled autograd reads the hooks before they are wrapped, so those of an expert without tokens still run. With it, a reentrant checkpoint in a part of an expert raises.
Its graph also adds the `None` of such an expert to the gradient from a second call or a regularizer, which raises `TypeError`. Zeros in place of `None` would make an optimizer update unused experts.

A failed pass leaves one prehook on an accumulator that the user holds, if its parameter has a post-accumulate hook.

## Failed attempts

The first form accumulated the gradient of a parameter with a post-accumulate hook directly, which skipped its prehooks. It also returned gradients in a dtype that the parameter no longer had.

## Cost in version 0.4.0

One more traversal of the experts' graph in each backward pass, and a wrapper around each hook during it. Not run on a GPU.
A multi-gradient hook whose tensors get their gradients in different nested passes runs once for each. One of an expert without tokens does not run if all its gradients are `None`.

## Test

`test_distributed_data_parallel_may_contain_the_experts` and the tests of compiled autograd in `tests/pytorch/test_python_torch_accumulator_hooks.py`.
