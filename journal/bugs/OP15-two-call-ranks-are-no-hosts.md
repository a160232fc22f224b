# OP15: the ranks of a two-call job do not count as hosts of experts

## Found by

Independent testing of the operator's tools.

## Symptom

Under such a job, `status --check` called all experts unhosted, and `down --if-safe` stopped their last host.

## Cause

Both looked only at the workers, and such ranks are none.

## Fix

The workers and the live ranks of each two-call job are evaluated separately, since a union would hide the loss of either. The workers are left out only if there are none and all jobs are two-call jobs. `--if-safe` also evaluates all members, and refuses while a prepared or retiring placement uses the host.

## Cost

None.

## Test

`test_ranks_of_a_two_call_job_host_its_experts` and `test_last_host_of_experts_is_not_safe_to_stop_before_workers_connect` in `tests/operations/test_stop_checks.py`.
