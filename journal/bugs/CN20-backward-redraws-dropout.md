# CN20: `backward` redraws an expert's dropout

## Found by

Independent testing of the connectors.

## Symptom

With dropout in the expert function, half of the gradient of `exchange` was wrong.

## Cause

The backward pass repeats the function, and the forward pass keeps no random state on the expert's rank.

## Fix

It repeats the function twice, and raises on all ranks if the outputs differ. Watching PyTorch's generator would miss private ones. `dispatch` and `combine` differentiate random experts.

## Cost

One more forward computation of the experts in each backward pass of `exchange`.

## Test

`test_backward_through_random_experts_raises` in `tests/pytorch/test_python_torch_exchange_gradients.py`.

## Superseded

`exchange` no longer probes or repeats the expert function, or copies its inputs ([gradients](../gradients.md)). This fix is deleted, with the tests of its mechanism.
