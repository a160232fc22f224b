# PL44: the status misses experts that a running model lacks on all of its machines

## Found by

Independent testing of the fix of PL38.

## Symptom

The model's steps failed with `MODEL_MISMATCH`, and `status` listed no problem.

## Cause

The status had the hosts only of the models whose machines have all experts.

## Fix

It also has those of a model with a running job whose latest step has failed with `MODEL_MISMATCH`. A smaller model whose tokens pick only its own experts raises no alarm.

## Cost

None measured.

## Test

`test_status_names_the_experts_that_a_running_model_lacks` in `tests/placement/test_placement_host_groups.py`.
