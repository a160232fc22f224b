# PL46: the status misses a running model whose workers have all left

## Found by

Independent testing of the operator's commands.

## Symptom

All workers of one of two running models exited. Each step of its job failed, but `status --check` exited with 0.

## Cause

PL42 listed only the models with an attached worker.

## Fix

If a running job that is no two-call job has such a model, the status has an empty set of hosts for it, so all experts are unhosted.

## Cost

None measured.

## Test

`test_status_names_the_experts_of_a_running_model_without_workers`.
