# OP104: the status misses a full disk that is mounted inside the state directory

## Found by

Independent testing of the operator's tools.

## Symptom

Results filled a file system at `machines`, and steps failed. The status listed no problem, and 44 GB free for results.

## Cause

It measured only the state directory's root.

## Fix

It takes the fullest file system of the local machines, and for `free_disk_bytes` also of the root and the etcd members.

## Cost

A few `stat` calls for each local machine.

## Test

`test_status_measures_the_disk_of_the_machines` in `tests/network/test_node_resources.py`.
