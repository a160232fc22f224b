# JB69: the comparison of gradients calls the hooks of parameters

## Found by

Independent testing of the fix of CN80.

## Symptom

With a batch normalization in an expert, a parameter's hook ran four more times in each backward pass of `exchange`. If it added noise, the pass called the function random.

## Cause

The running statistics made the graphs of two calls differ, so their gradients were compared, and `autograd.grad` calls the hooks of its inputs.

## Fix

The comparison of graphs omits running statistics. That of gradients skips the hooks of parameters, in its own backward passes only.

## Cost

None.

## Test

`test_comparison_of_gradients_calls_no_hook_of_a_parameter` in `tests/pytorch/test_python_torch_exchange_gradients.py`.

## Superseded

`exchange` no longer probes or repeats the expert function, or copies its inputs ([gradients](../gradients.md)). This fix is deleted, with the tests of its mechanism.
