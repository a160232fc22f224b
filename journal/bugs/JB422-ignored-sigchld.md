# JB422: with SIGCHLD ignored, `LocalCluster` takes a failed `up` for a success

## Found by

A test on real processes.

## Symptom

`LocalCluster` with an invalid `top_k` raised nothing, and a later `connect` failed.

## Cause

`run_program` decided by `returncode`, which `subprocess` reports as 0 if SIGCHLD is ignored or a handler has reaped the child. `stop` had the same mistake.

## Fix

Unless SIGCHLD has its default action, a shell runs the program and prints its exit code. A missing code is a failure. `stop` also requires that the cluster's directory is gone.
The shell is not used otherwise, since an interrupt would then kill it instead of the program.

## Cost

None.

## Test

`test_local_cluster_raises_for_an_invalid_setting_while_sigchld_is_ignored` in `tests/client/test_python_process.py`.
