# OP72: `down --if-safe` leaves one machine, after which each step fails

## Found by

Independent testing of the operator's tools.

## Symptom

One of two hosts with a machine each was stopped without a warning. Steps then failed with `TOO_FEW_MACHINES`.

## Cause

The check required only half of the members.

## Fix

Unless `--copies` is 1, it also requires two.

## Cost

None.

## Test

`test_second_to_last_machine_is_not_safe_to_stop` in `tests/operations/test_stop_checks.py`.
