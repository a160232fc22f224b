# CN92: `exchange` differentiates weights that have changed since its forward pass

## Found by

Independent testing of the clients.

## Symptom

After a write to an expert's parameter, the backward pass gives the gradient at the new weights. PyTorch's own operations raise.

## Cause

The backward pass repeats the expert function, and autograd checks the versions of the rows and weights only.

## Fix

A differentiable `exchange` runs the expert function once, on the caller's thread, within the caller's autograd graph ([gradients](../gradients.md)). PyTorch checks the versions of the tensors that it has saved, and raises its own error.

## In version 0.4.0

None. The first read of the result records the versions of the trainable parameters, and the backward pass issues a `RuntimeWarning` if one has changed.

## Failed attempts

An error for a changed version stopped programs with correct gradients, and was undone: an expert that clamps its weight in each call, and parameters that are slices of one tensor.

An error only if a checksum has changed too still stopped two: an embedding with `max_norm` and two micro-batches, and a hook that updates one parameter with a slice for each layer. Both change elements that the pending gradient does not depend on.

Two more were rejected without being built. A comparison of the repeated outputs with those of the forward pass would stop a program that writes an output bias, whose gradients are correct.
Restoring the old values needs a copy of the experts for each pending call, and other steps would be served with them meanwhile.

## Cost in version 0.4.0

Those programs get the warning too. A write through `.data`, to a frozen parameter, or before that read gives none.

## Test

`test_backward_raises_after_a_write_to_a_parameter` in `tests/pytorch/test_python_torch_exchange_gradients.py`. The programs that stopped the earlier attempts still train:
`test_expert_that_writes_its_parameter_trains_with_two_micro_batches` and `test_hook_updates_a_parameter_that_has_a_slice_for_each_layer`.
