# CN57: dropout in an expert's adapter gives a wrong gradient

## Found by

Independent testing of the connectors.

## Symptom

The backward pass of `exchange` raised nothing, and differentiated the adapter with another mask than that of the forward pass.

## Cause

CN20's check compared the outputs of two calls with a tolerance. A small adapter changes them by less, and a new one not at all.

## Fix

If the outputs differ in any bit, or a default generator has advanced, a third call runs under a dispatch mode that sees the random operations of its thread, and the backward pass raises if there is one. `dispatch` and `combine` differentiate such experts.

## Cost

One more call, only in those cases. For randomness from outside PyTorch, see CN80.

## Test

`test_backward_through_dropout_of_a_small_adapter_raises` and `test_random_numbers_of_another_thread_do_not_fail_backward` in `tests/pytorch/test_python_torch_exchange_gradients.py`.

## Superseded

`exchange` no longer probes or repeats the expert function, or copies its inputs ([gradients](../gradients.md)). This fix is deleted, with the tests of its mechanism.
