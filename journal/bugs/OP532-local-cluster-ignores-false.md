# OP532: `LocalCluster` ignores `False` for a setting that is on by default

## Found by

A test of the client with real processes.

## Symptom

`LocalCluster(fsync=False, compression=False)` ran with both on.

## Cause

Every `False` was omitted from the command.

## Fix

It is passed as `--flag=false`. A flag that takes `on` or `off` rejects that, and names its values.

## Cost

None.

## Test

`test_local_cluster_passes_false_flags` in `tests/client/test_python_process.py`.
