# OP55: a cluster whose machines all have new directories never serves with changed settings

## Found by

Independent testing of the fix of OP43.

## Symptom

The only host with machines lost its disk, and all hosts started with a new setting. No root was elected, also after the logged remedy.

## Cause

Only a root without the mark updates the record, and `--settings` removed the mark only if it changed a value.

## Fix

`up --settings` without a host file always removes the mark. An exemption of a host with all machines caused OP57, and was reverted.

## Cost

If all hosts with machines lose their disks, and a setting changes at the same stop, they need that command.

## Test

`test_settings_change_although_all_machines_have_new_directories` in `tests/operations/test_spares.py`.
