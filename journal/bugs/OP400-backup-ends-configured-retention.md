# OP400: a restored host ends a configured retention

## Found by

Independent testing of the operator's tools, with real processes.

## Symptom

The files had `--retain-steps 10`, and `configure` had set 1,000. A host was restored from a backup with 20, and 80 of 100 results were deleted. So they were by `up --settings` with the old file.

## Cause

The file was compared with the previous file, so 20 passed as a raise. Any change of the file then ended the override.

## Fix

An override that retains more than the file stays in effect. The root ends it only if its own process was started with the flag of that setting. The override keeps the value that it first replaced, so the
original flags, which the manual tells the operator to keep, never end it.

## Cost

If the root's host got the lower value from `--settings`, and only other hosts from the flag, the higher retention stays; `configure` shows and lowers it.

## Test

`test_only_a_flag_lowers_a_configured_retention` and `SettingsChangeTest.LowerRetentionInTheFileAppliesOnlyIfAFlagHasSetIt`.
