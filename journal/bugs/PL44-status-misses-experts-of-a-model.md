# PL44: the status misses experts that a running model lacks on all of its machines

## Found by

Independent testing of the fix of PL38.

## Symptom

The model's steps failed with `MODEL_MISMATCH`, and `status` listed no problem.

## Cause

Not examined.

## Fix

Open, and not attempted. The rebalancer and `place --exclude-dead --apply` repair that state (PL43).

## Test

`test_status_names_the_experts_that_a_running_model_lacks` in `tests/test_placement_host_groups.py` is an expected failure.
