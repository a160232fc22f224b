# OP73: after `recover`, the status counts 10^12 decided steps

## Found by

Independent testing of the operator's tools.

## Symptom

`decided_step_count` and `hulmesh_steps_total` jumped to 1,000,000,000,000.

## Cause

They were the next step number.

## Fix

They omit the skipped numbers, which the status gives as `skipped_step_count`.

## Cost

The next step number is now the sum of both. A recovery under version 0.3.0 did not record what it skipped, and still counts.

## Test

`test_status_does_not_count_the_skipped_step_numbers` in `tests/etcd/test_etcd_recovery.py`.
