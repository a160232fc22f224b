# OP29: `up` saves settings that it refuses, and prepares no missing member

## Found by

Review of the code.

## Symptom

An `up` that failed on a port kept its new settings. `up --prepare-only` did not recreate a deleted `etcd/N`, so `hulmesh etcd` failed.

## Cause

The settings were saved before the checks, and the directory was created only with the process.

## Fix

Both happen after the checks, at every stage. The directory gets no mark of a new member, so that member rejoins.

## Cost

None.

## Test

`test_refused_start_keeps_the_settings` and `test_preparation_recreates_the_directory_of_a_member` in `tests/operations/test_spares.py`.
