# JB406: with flush-to-zero, a trainable exchange drops subnormal terms

## Found by

A comparison of a trainable client with a worker.

## Symptom

After `torch.set_flush_denormal(True)`, a term was 0x0000 in place of 0x00da.

## Cause

PyTorch multiplied the terms in the floating-point mode of its threads.

## Fix

Flushing can only yield a zero or a NaN, so those terms are recomputed from the operands' bits in float64. Switching the mode would not reach PyTorch's other threads. The first version broke `torch.jit.trace` around an autograd function, since the tracer fails on a view of the terms' bits; it is now suspended for that view.

## Cost

The terms of 8 rows of 2,048 values take 167 µs of CPU time instead of 79, and those of 1,024 rows 17.6 ms instead of 16.5, on a loaded machine.

## Test

`tests/pytorch/test_python_torch_tensor_kinds.py`: `test_terms_do_not_depend_on_the_flush_to_zero_mode`, with all 65,536 BF16 values.
