# CN18: with frozen inputs, `exchange` gives experts no gradient

## Found by

Independent testing of the connectors.

## Symptom

With a frozen embedding and routers, `backward` returned and no expert had a gradient.

## Cause

A call was recorded only if an argument required a gradient, and the experts' parameters are no arguments.

## Fix

With gradients enabled, the first `exchange` of a layer runs each local expert on a row of zeros. The tensors that it reads and the leaves of its graph are kept by weak references, and those that are trainable at a call become inputs of that call. Recording every call was rejected: it breaks `.numpy()` with frozen experts, and training only a head with replicas. CN55 removes the cache.

## Cost

Extra expert calls, once for each layer and placement. They and those of the backward pass respect `expert_concurrency`. As in plain PyTorch, outputs of trainable experts require a gradient unless the caller uses `no_grad`.

## Test

`test_experts_get_their_gradient_if_the_inputs_are_frozen` and `test_frozen_experts_are_not_recorded_until_they_are_trainable` in `tests/pytorch/test_python_torch_exchange_gradients.py`.

## Superseded

`exchange` no longer probes or repeats the expert function, or copies its inputs ([gradients](../gradients.md)). This fix is deleted, with the tests of its mechanism.
