# CN101: compiled autograd leaves the experts' `grad` at `None`

## Found by

Independent testing of the fix of CN98.

## Symptom

With `compiled_autograd=True`, the experts of `exchange` got no gradient, with no error. Version 0.3.0 was right.

## Cause

The backward function accumulated in a nested pass. The compiled graph had read each `grad` before, and overwrote it.

## Fix

Under compiled autograd, the backward function runs eagerly and returns the gradients to the caller's pass.

## Cost

A reentrant checkpoint in a part of an expert then raises (CN98).

## Test

`test_expert_gets_its_gradient_under_compiled_autograd` in `tests/pytorch/test_python_torch_accumulator_hooks.py`.
