# K5: workers without `model_id` serve one sum with different weights

## Found by

Review of the history.

## Symptom

Two workers without an id gave 17, where their models give 2 and 32.

## Cause

All workers without an id counted as one model. An earlier fix refused only a replacement beside its predecessor's peers.

## Fix

A client without an id has a model key that no other has (`ClientDescription::GetModelKey`). The step fails with `MODEL_MISMATCH`, and its message names the remedy. [The design](../launch-and-batch-identity.md) has the options.

## Cost

Several workers need an id. A job that starts before its worker without an id has attached fails one step with `OWNER_CHANGE`.

## Test

`test_worker_without_model_id_serves_no_sum_with_another` in `tests/client/test_python_model_identity.py`, and `RootRoleTest.StartsNoJobOfTwoWorkersWithoutModelId`.
