# OP411: `status --check` passes with one member and two copies

## Found by

Independent testing of the operator's commands, on real processes.

## Symptom

Every durable step failed, and the only problem was a warning.

## Cause

No rule compared the members with `--copies`.

## Fix

The critical problem `storage_unavailable` calls the functions with which the root refuses a commit, for machines, hosts and racks.

## Cost

The check also fails if only non-durable jobs run.

## Test

`test_one_member_is_too_few_for_two_copies`, `test_one_host_is_too_few_until_the_other_is_drained` in `tests/operations/test_storage_status.py`.
