# CN80: dropout from outside PyTorch gives a new adapter a wrong gradient (open)

## Found by

Independent testing of the fix of CN75.

## Symptom

With a mask from NumPy and a zero-initialized adapter, the backward pass of `exchange` raised nothing.

## Cause

The outputs of two calls are equal, and the detector sees only PyTorch's random operations.

## Fix

Not attempted. Comparing the gradients of two calls would detect it, at the cost of a second backward pass through the experts.

## Test

`test_backward_through_numpy_dropout_of_a_new_adapter_raises`, an expected failure.
