# NW36: two output options with one path overwrite each other

## Found by

Review of the command line.

## Symptom

`bench --json X --log X` left only the log, and `plan --json X --save-trace X` only the report.

## Cause

Each output was compared only with the inputs.

## Fix

`--log` and `--save-trace` are also compared with `--json`, before the run. Devices such as `/dev/null` may still be shared.

## Cost

None.

## Test

`test_two_outputs_cannot_share_a_path`.
