# OP54: a change of another setting restores an old `--retain-steps`

## Found by

Independent testing of the fix of OP43.

## Symptom

A host with a new disk repeated its first command, and then all hosts got a new `--link-rate`. That host won the election, and 42 of 50 retained steps
expired.

## Cause

A change of any setting removed the mark, and so vouched for all others.

## Fix

A change exempts only its own keys from the comparison. A command with a host file exempts none, because it may repeat the first one.

## Cost

None.

## Test

`test_change_of_another_setting_does_not_restore_the_first_retention` in `tests/operations/test_spares.py`.
