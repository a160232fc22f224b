# PL57: one `MODEL_MISMATCH` leaves a smaller model's status critical

## Found by

Independent testing of the fix of PL44.

## Symptom

After one step with another model's expert ids and 200 committed steps, `status --check` still exited with 4.

## Cause

The status read the job's latest failure, which no commit clears.

## Fix

It ignores that failure once the job has resumed and completed a step.

## Cost

None measured.

## Test

`test_status_names_the_experts_that_a_running_model_lacks` in `tests/placement/test_placement_host_groups.py`.
