# CN261: MXFP8 tensors with a hidden size of 32 are dispatched as FP8

## Found by

Independent testing, which compared typed tensors with their `uint8` bits for each block-scaled type.

## Symptom

With `float8_e8m0fnu` scales, the experts got float32 scales, and the built-in expert's outputs differed from those for the same bits as `uint8`.

## Cause

A row of one block has the shapes of both types, and FP8 accepts scales of any float type.

## Fix

There, the type `float8_e8m0fnu` selects MXFP8.

## Test

`test_one_block_with_an_e8m0_scale_is_mxfp8` in `tests/pytorch/test_python_torch_quantized_rows.py`.
