# OP43: the first command of a host with a new disk restores an old `--retain-steps`

## Found by

Independent testing of the operator's tools.

## Symptom

After a change to `--retain-steps 1000`, all hosts stopped and one with half of the machines lost its disk. Its first command was repeated before the
others started, and 42 of 50 retained steps expired.

## Cause

Without a quorum, a new directory takes its flags unchecked. Its nodes won the election, recorded their limit in the log, and replaced etcd's record
of the settings.

## Fix

Such a directory is marked in `deployment.json`. Its nodes write no log until they have found the record of the settings absent or equal, and log the
keys that differ. OP53 to OP55 revise when the mark is set and removed.

## Cost

The first epoch of a new cluster of several hosts takes 0.2 s longer.

## Test

`test_first_command_without_a_quorum_does_not_restore_the_first_retention` in `tests/operations/test_spares.py`.
