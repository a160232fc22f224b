# OP64: a spare's repeated command restores an old `--retain-steps`

## Found by

Work on the fix of OP63; reproduced on real processes.

## Symptom

After a change to `--retain-steps 1000 --fsync`, a host with an intact directory repeated an `up` with an earlier `--settings` file. It served without
syncs, and 23 of 30 retained steps expired.

## Cause

Only a new directory was checked. In any other, the file replaced all settings.

## Fix

On a host whose machines have served, `up` applies OP63's rule against the directory's own settings, and refuses before it changes them.

## Cost

A host that was down during a change needs the flags of that change, even with a current file.

## Test

`test_repeated_command_of_a_spare_does_not_lower_the_retention` and `test_flags_confirm_each_setting_of_a_file` in `tests/operations/test_spares.py`.
