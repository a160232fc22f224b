# OP130: a start that is concurrent with `up` survives `down`

## Found by

Independent testing of the fix of OP129.

## Symptom

A supervisor started `hulmesh etcd` or `hulmesh node` within 20 ms of `up`. In 15 of 42 trials, `down` exited with 0 and left a process, and the next `up` failed with "Address already in use". Version 0.3.0 did so in 17 of 39.

## Cause

By the code, `ClaimPidFile` and `SpawnProcess` check and replace the pid file without mutual exclusion, so it can name the duplicate that has exited.

## Fix

Both hold `flock` on the pid file's directory from the check to the write. `SpawnProcess` starts nothing if the file names a live process.

## Cost

One lock and one read for each started process.

## Test

`test_down_stops_processes_that_started_concurrently_with_up` in `tests/operations/test_cluster_lifecycle.py`.
