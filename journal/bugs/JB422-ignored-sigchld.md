# JB422: with SIGCHLD ignored, `LocalCluster` takes a failed `up` for a success

**Open.**

## Found by

A test on real processes.

## Symptom

`LocalCluster` with an invalid `top_k` raises nothing, and a later `connect` fails.

## Cause

As read from the code: `run_program` decides by `returncode` alone, which `subprocess` reports as 0 while SIGCHLD is ignored.

## Test

`test_local_cluster_raises_for_an_invalid_setting_while_sigchld_is_ignored` in `tests/client/test_open_client_bugs.py`, an expected failure.
