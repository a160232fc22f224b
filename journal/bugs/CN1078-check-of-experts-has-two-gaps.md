# CN1078: the check of CN63 misses a continued cache and a negation in float32

## Found by

A test of the fix on real processes.

## Symptom

An evaluation mixed two models if it continued the previous pass's key-value cache, or if the skipped change negated float32 experts.

## Cause

Such a pass was not checked. And 16-bit sums cancel an even number of sign bits, while the rows' maxima, which were to show them, found the low half of a float32.

## Fix

Only the later passes within one call of `generate` skip the check. The sums have 32 bits, so equal changes add up.

## Cost

The checksum reads 0.8 to 1.0 GB/s on one core, instead of 2.

## Test

`test_call_that_continues_a_cache_sees_a_negation_of_float32_experts` in `tests/pytorch/test_python_torch_unnamed_batches.py`.
