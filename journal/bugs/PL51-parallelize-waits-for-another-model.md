# PL51: `parallelize` waits for the experts of another model

## Found by

Review of PL44's fix.

## Symptom

While another model of the cluster lacked an expert, `parallelize` waited for its `timeout` and raised, although all of its processes had connected.

## Cause

It waited until `unhosted_experts` was empty, which since PL42 covers each model.

## Fix

Beside another model's jobs, it also returns once each expert has an available worker on its own ranks.

## Cost

One placement request for each poll in that case.

## Test

`test_model_starts_although_another_model_has_unhosted_experts` in `tests/pytorch/test_python_torch_moving_experts.py`.
