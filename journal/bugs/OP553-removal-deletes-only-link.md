# OP553: a repair or `down --remove` deletes only a symbolic link

## Found by

Independent testing of the operator's tools.

## Symptom

The repair of a member moved its data to the state directory's disk, and `down --remove` left all results.

## Cause

Both unlinked a symbolic link as any other file.

## Fix

Both delete the cluster's files behind a link by their names, since the target may have foreign ones. The repair keeps the link.

## Cost

None.

## Test

`test_repair_keeps_a_link_and_removal_deletes_the_data_behind_it` in `tests/operations/test_launch_guard.py`.
