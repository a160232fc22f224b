# JB413: a tensor without memory ends the client

## Found by

A test of the assumptions about PyTorch.

## Symptom

The gradient of `sgn`, a functional tensor or a freed storage gave SIGSEGV. Sparse and nested tensors, and `torch.func` transforms, were not checked either.

## Cause

As for JB405: the client trusted `data_ptr()` and `nbytes`.

## Fix

The rule of JB405, and the storage must cover the tensor. It applies to batches, terms and the outputs of expert functions. Sparse gradients are made dense.

## Cost

See JB405.

## Test

`tests/pytorch/test_python_torch_tensor_kinds.py`: `test_tensor_without_dense_values_is_rejected`, `test_function_transform_is_rejected` and `test_backward_pass_takes_zero_and_sparse_gradients`.
