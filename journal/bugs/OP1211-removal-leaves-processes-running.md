# OP1211: `down --remove` stops nothing if a linked disk has failed

## Found by

Independent testing of the fix of [OP1040](OP1040-removal-of-copy-destroys-live-cluster.md), on real processes.

## Symptom

With one machine's data behind a link to a failed file system, the command exited with an I/O error, and all other processes kept running.

## Cause

The check of the links precedes the stop, and threw.

## Fix

It tries all links, and its first error follows the stop. Nothing is deleted then.

## Cost

None.

## Test

`test_data_behind_a_link_stays_until_its_last_state_directory_is_removed` in `tests/operations/test_launch_guard.py`.
