# OP404: `down --if-safe` stops the only host of a smaller model's experts

## Found by

Independent testing of the operator's commands, on real processes.

## Symptom

Each later step of that model failed. With a non-durable job, `status --check` still passed.

## Cause

The status omitted a model that lacked any of the cluster's experts.

## Fix

It has every required model with its machines. An expert is unhosted if the model has a replica of it and none serves, or lacks it after a mismatch.

## Cost

None.

## Test

`test_model_with_fewer_experts_keeps_its_last_hosts` in `tests/operations/test_stop_checks_of_workers.py`, and `test_model_that_lacks_a_chosen_expert_is_critical` in `tests/operations/test_non_durable_status.py`.
