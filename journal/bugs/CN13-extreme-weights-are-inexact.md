# CN13: combined weights are inexact at the ends of float32's range

## Found by

Review of the connectors' code.

## Symptom

`combine(topk_weights=)` changed 1e-34, and turned 3.4e38 into infinity. The gradients of routing weights took the same path.

## Cause

A weight travels as three BF16 parts. Rounding the first overflowed, and the last ones fell below BF16's smallest subnormal.

## Fix

Each part is truncated, and the remainder is multiplied by 256. The encoding stays linear, so sums over ranks work as before.

## Cost

None.

## Test

`test_combined_weights_are_exact_in_the_whole_range_of_float32` in `tests/pytorch/test_python_torch_deep_ep_faults.py`.
