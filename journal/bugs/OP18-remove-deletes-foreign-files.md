# OP18: `down --remove` deletes directories beside any `cluster.json`

## Found by

Independent testing of the operator's tools.

## Symptom

With a wrong `--state-dir`, it deleted `cluster.json`, `credentials` and `etcd` there.

## Cause

It checked only that a file of that name exists.

## Fix

It needs a valid `deployment.json`, or a valid `cluster.json` with `machines` and `cluster.log`. A copy of the settings for a spare thus does not count, and a cluster with one damaged file stays removable.

## Cost

None.

## Test

`test_remove_spares_a_directory_of_other_files` and `test_cluster_with_a_damaged_file_can_be_removed` in `tests/operations/test_state_directory.py`.
