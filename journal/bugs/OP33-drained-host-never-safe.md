# OP33: `down --if-safe` keeps refusing a drained host

## Found by

Independent testing of the operator's tools.

## Symptom

If the host was a whole rack, or with `--copies 1`, the refusal after `drain` never ended.

## Cause

New results avoid the drained host, and so count as under-replicated, although it has none of their copies.

## Fix

For a wholly drained host the check uses the count of pending repairs, as `drain` does.

## Cost

None.

## Test

`test_drained_host_is_safe_to_stop_although_its_rack_has_no_copies` in `tests/operations/test_stop_checks.py`.
