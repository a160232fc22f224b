# OP425: `status --check` passes while all result disks are full or hung

## Found by

Independent testing of the operator's commands, on real processes.

## Symptom

Every durable step failed, and the only problems were warnings.

## Cause

No machine told the others that it could store nothing.

## Fix

Link states say whether a disk is full or hung. The status and `down --if-safe` select holders without those, by the sources' policy. The status counts a full disk only after a failed step, since releases may make room for each one. Counting failed steps alone was rejected: one oversized step would leave an idle cluster critical.

## Cost

A disk counts only once it has refused a copy, or has been in a sync for 5 s.

## Test

`test_hung_disk_is_critical_while_a_step_needs_it`, `test_full_disks_are_critical_until_they_have_space` in `tests/operations/test_storage_status.py`.
