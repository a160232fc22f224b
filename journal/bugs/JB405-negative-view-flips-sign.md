# JB405: a lazily negated tensor is read with the opposite sign

## Found by

A test of the assumptions about PyTorch.

## Symptom

A contiguous tensor with the negative bit gave the result of its negation.

## Cause

The client read the memory of any contiguous `torch.Tensor`.

## Fix

It reads only tensors whose dispatch keys are those of a dense CPU tensor, so a kind that PyTorch adds later is not misread. Any other tensor is cloned, which resolves lazy kinds and wrappers, and is rejected if the copy is not dense either.

## Cost

Checking a batch of three tensors takes 8.6 µs of CPU time instead of 3.8, on a loaded machine.

## Test

`tests/pytorch/test_python_torch_tensor_kinds.py`: `test_lazy_tensor_gives_the_result_of_its_values`.
