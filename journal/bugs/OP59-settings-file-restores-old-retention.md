# OP59: the settings of a host without machines restore an old `--retain-steps`

## Found by

Independent testing of the fix of OP57.

## Symptom

Only the hosts with machines had got `--retain-steps 1000`. One of them lost its disk, and followed the logged remedy with the `cluster.json` of a host
without machines. It became the root, and 42 of 50 retained steps expired.

## Cause

`up --settings` removed OP43's mark for any file (OP55), but nothing checks the settings of a host without machines.

## Fix

The mark stays until a node has served. Settings from a file may differ from etcd's record, except for a lower `--retain-steps`, `--retain-unclaimed`
or `--copies`. Such a value needs its flag, in a command without a host file.

## Cost

A deliberate decrease on a host with a new disk needs the flag beside `--settings`. OP63 extends the rule to the other settings, and OP64 to existing directories.

## Test

`test_outdated_settings_file_does_not_lower_the_retention` and `test_flag_lowers_the_retention_of_a_new_directory` in `tests/operations/test_spares.py`.
