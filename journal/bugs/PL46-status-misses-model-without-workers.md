# PL46: the status misses a running model whose workers have all left

## Found by

Independent testing of the operator's commands.

## Symptom

All workers of one of two running models exited. Each step of its job failed, but `status --check` exited with 0.

## Cause

PL42 listed only the models with an attached worker.

## Fix

If a running job that is no two-call job names such a model, the status has an empty set of hosts for it, so all experts are unhosted.

## Failed attempts

Counting jobs without a `model_id` too gave a false alarm after an upgrade, since their next call starts again with the new model.

## Cost

None measured.

## Test

`test_status_names_the_experts_of_a_running_model_without_workers` and `test_job_without_a_model_id_has_no_unhosted_experts_after_an_upgrade`.
