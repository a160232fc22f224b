# CN23: models that differ only outside `down_proj` serve one sum

## Found by

Review of the history.

## Symptom

Two processes with different `gate_up_proj` had the same default `model_id`, and mixed their experts.

## Cause

The id hashed one row of `down_proj`.

## Fix

It hashes the first and last row of every parameter, which covers both halves of `gate_up_proj`. A hash of everything would make each process read all experts.

## Cost

Default ids change. Models that differ only in other rows still need explicit ones.

## Test

`test_models_that_differ_in_one_projection_serve_no_sum_together` in `tests/pytorch/test_python_torch_weight_versions.py`.
