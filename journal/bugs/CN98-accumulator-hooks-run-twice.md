# CN98: a backward pass through `exchange` runs the hooks of an expert's accumulator twice (partly open)

## Found by

Independent testing of the fix of CN91.

## Symptom

`DistributedDataParallel` around a model with its experts raised "Expected to mark a variable ready only once". A hook that averages the gradient gave 0.5 instead of 1, with no error. Both work in version 0.3.0.

## Cause

Since CN19, the experts' parameters are inputs of the call. The nested backward pass ran their accumulators, and the caller's pass ran them again.

## Fix

The backward function returns their gradients to the caller's pass, where that is equivalent.

It is not for a parameter with a tensor hook, which `autograd.grad` would run too, nor for experts with a custom or compiled backward function, which may accumulate by itself. Those cases are open.
The accumulator hooks of an expert without tokens also still run, with no gradient. Also open is `register_multi_grad_hook` with `backward(inputs=...)`, which raises. CN19's fix stays, since without it selected experts silently get no gradient.

## Failed attempts

The first form accumulated the gradient of a parameter with a post-accumulate hook directly, which skipped its prehooks. It also returned gradients in a dtype that the parameter no longer had.

## Cost

One more traversal of the experts' graph in each backward pass.

## Test

`tests/test_python_torch_accumulator_hooks.py`, with expected failures for a tensor hook and the multi-gradient hook.
