# OP90: an outdated settings file lowers `--retain-steps` through a restored directory

## Found by

Reading the fix of OP75; reproduced on real processes.

## Symptom

`--retain-steps` had gone from 4 to 10 to 1000. A host was restored from the time of 4, got `--settings` with a file from the time of 10, and served with that.

## Cause

`up` compared the file only with the directory's own settings, and then exempted each changed key from the comparison with etcd's record.

## Fix

A value from a file is never exempt. Only flags, and the racks of a host file, are.

## Cost

None.

## Test

`test_outdated_file_in_a_restored_directory_does_not_lower_the_retention` in `tests/operations/test_spares.py`.
