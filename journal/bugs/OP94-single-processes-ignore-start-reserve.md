# OP94: on a full disk, only `up` can start a process

## Found by

Independent testing of the operator's tools.

## Symptom

Under a service manager, each etcd member exited with "No space left on device", so no result could be fetched or released.
A killed node could not write its pid file, so its results stayed unreachable.

## Cause

Only `up` released the space that is reserved for a start. `up --prepare-only` reserved none for etcd, whose members had no data yet.

## Fix

`hulmesh node`, `hulmesh etcd` and `fault restart` release the reserve if the disk is full, and create it otherwise. New members have one too.

## Cost

`up --prepare-only` allocates 80 MiB for each member. As with `up`, a released reserve returns only at a start that finds the space.

## Test

`test_node_restarts_on_a_disk_without_a_free_byte` and `test_supervised_processes_restart_on_a_full_disk` in `tests/network/test_node_resources.py`.
