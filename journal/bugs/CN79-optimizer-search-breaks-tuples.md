# CN79: the search for optimizers raises in the training thread

## Found by

Independent testing of the fix of CN61.

## Symptom

While another process evaluated, `tuple(p.grad.norm() for p in ...)` raised `SystemError` in 20 of 24 iterations. An uninitialized parameter in an optimizer made
the process refuse tokens.

## Cause

The worker's thread held the list of `gc.get_objects()`, and CPython resizes an unfinished tuple only if it has one reference. `element_size()` raises for
an uninitialized parameter.

## Fix

The search lists only the referrers of the optimizer classes, and takes the size from the dtype.

## Cost

The search visits each element of each container. With 10⁸ tokens in Python lists it takes 1.4 s instead of 0.06 s, and with 10⁷ it takes 0.17 s.

## Test

`test_search_for_optimizers_does_not_break_an_unfinished_tuple`.
