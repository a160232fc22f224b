# CN81: a deterministic expert function counts as random

## Found by

Independent testing of the fix of CN75.

## Symptom

The backward pass of `exchange` raised for functions with scaled dot-product attention, `rrelu` or `torch.cond`, while another thread used the default generator.

## Cause

PyTorch tags the first two as seeded even if they draw no number, and the third rejected the detector. The generator's state then decided, which the other thread changed.

## Fix

A seeded operation counts only if its arguments enable it: no `training=False`, and no dropout probability of 0. The detector follows the branches of `torch.cond` and `torch.while_loop`.
A function that still rejects it is judged by its outputs and gradients (CN80), and no longer by the default generator.

## Cost

None.

## Test

`test_unused_generator_of_an_operation_does_not_fail_backward` and `test_backward_through_rare_dropout_in_an_operation_raises` in `tests/pytorch/test_python_torch_exchange_gradients.py`.

## Superseded

`exchange` no longer probes or repeats the expert function, or copies its inputs ([gradients](../gradients.md)). This fix is deleted, with the tests of its mechanism.
