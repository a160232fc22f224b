# OP63: an outdated settings file restores `--no-fsync` or another expert mode

## Found by

Reading the limits of the fix of OP59.

## Symptom

The hosts with machines had got `--fsync` and `--expert-mode client`. One lost its disk, and got the `cluster.json` of a host without machines.
It served without syncs and with the built-in experts, and gave no warning.

## Cause

OP59 compared only three settings of a file with etcd's record. Also, the exemption of a flag stayed after a repeated first command had replaced its value.

## Fix

A file may differ from the record only by a longer retention, more copies, `--fsync`, or racks where there were none. Any other difference needs its flag.
A command that changes a setting ends its earlier exemption.

## Cost

If a new directory must have the root, a setting that changes at the same stop needs its flag beside `--settings`. Racks have no flag, so a change of
existing ones then needs a second stop.

## Test

`test_outdated_settings_file_does_not_disable_fsync` and `test_first_command_cancels_the_exemption_of_a_flag` in `tests/operations/test_spares.py`.
