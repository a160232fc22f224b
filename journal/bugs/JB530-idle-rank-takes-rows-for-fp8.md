# JB530: on an FP8 cluster, a rank without tokens ends a BF16 backward pass

## Found by

A test with real processes.

## Symptom

The rank's `backward` raised "its rows are FP8", and its peer's failed.

## Cause

A rank that sends and receives nothing gets an empty pair of the cluster's default dtype, which has no gradient.

## Fix

A dispatch with gradients takes an empty pair for BF16 rows, unless the client itself has passed quantized ones.

## Cost

None.

## Test

`tests/pytorch/test_python_torch_tensor_kinds.py`: `test_rank_without_tokens_takes_a_bf16_backward_pass_on_an_fp8_cluster`.
