# CN700: some reads of a handle give wrong values

## Found by

A review of the handles against PyTorch's source.

## Symptom

`const_data_ptr()` returned 0, and a conjugate or negative view lost that bit.

## Cause

The list of methods that reach a tensor's memory was incomplete, and a handle keeps only a view's dtype, shape, strides and offset.

## Fix

These raise `InvalidArgument`, as do `map_`, `map2_` and nested views.

Afterwards, 27,269 generated expressions over `Tensor`'s attributes and `torch`'s built-in functions were tried on a plain tensor, and the valid ones on a handle. The handle raised or gave the same values, except for a rounding in `nuclear_norm`, and None from the deprecated `storage_type()`.

## Cost

None.

## Test

`test_read_that_a_handle_cannot_represent_raises` in `tests/pytorch/test_python_torch_expert_handles.py`.
