# ST580: `up` with the retention in use applies a lower one from the file

## Found by

A test of the fixes of OP400 and OP417 together.

## Symptom

After `up --retain-steps 1000`, the value in use, the retention became the file's 20, and 80 of 100 results were deleted.

## Cause

The fix of OP417 left the file unchanged, but its key still counted as set by a flag, which the fix of OP400 takes as consent to the file's value.

## Fix

A setting that is not written is no flag.

## Cost

None.

## Test

`test_flag_of_the_configured_retention_does_not_apply_a_lower_file` in `tests/operations/test_configure.py`.
