# OP100: `up --retain-steps ""` deletes all received results

## Found by

Independent testing of the operator's tools.

## Symptom

With an unset shell variable as its value, `up` saved 0 instead of 100, and 30 of 30 results expired.

## Cause

CLI11 converts an empty value to 0.

## Fix

Every numeric flag of every command rejects an empty value.

## Cost

None.

## Test

`test_empty_number_does_not_lower_the_retention` in `tests/tools/test_flag_values.py`.
