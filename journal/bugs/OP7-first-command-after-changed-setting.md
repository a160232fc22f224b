# OP7: the first command cannot bring back a host after a setting has changed

## Found by

Independent testing of the operator's tools.

## Symptom

After the loss of a disk, `up` created a directory with the first settings, and failed at its timeout.

## Cause

The current settings were only in the files of the other hosts.

## Fix

A new directory at the host's recorded address adopts the settings of OP5's record, and prints their names. A spare with other settings is refused before it takes the name.

## Cost

Without a quorum of etcd, the command still needs `--settings`.

## Test

`test_first_command_adopts_the_changed_settings` in `tests/operations/test_spares.py`.
