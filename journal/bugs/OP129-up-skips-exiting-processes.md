# OP129: `up` skips processes that are still exiting

## Found by

Independent testing of restarts.

## Symptom

Directly after a SIGKILL of a host's processes, `up` fails with "machine N exited" or "etcd member N exited". A second `up` succeeds. It needs slow exits, as on a busy CPU. Version 0.3.0 does the same.

## Cause

`FindProcess` finds a killed process until its last thread has ended. So `ListMissingProcesses` omits it, and `WaitUntilServing` then reports its exit.

## Fix

`up` first waits for the processes that, according to `/proc/PID/stat`, have a pending SIGKILL or are exiting.

## Cost

A killed process that cannot exit, as on a stalled disk, delays `up` by 10 s, and then counts as running as before.

## Signals that take effect later

Nothing in `/proc` shows that an etcd member shuts down after a SIGTERM, or that a container is about to end. So `up` also starts again if it fails and a process that ran before it has ended. `down` first changes the time of
`cluster.json`, and `up` then does not undo it. Waiting for a closed port was rejected: etcd handles the signal some time after it is sent. `up --no-wait` still skips such a process.

## Test

`test_up_restarts_processes_that_are_still_exiting` in `tests/operations/test_cluster_lifecycle.py`. It is skipped if `up` fails after more than 10 s, as it can on an overloaded CPU. `test_up_restarts_a_process_that_ends_while_it_waits` and `test_up_does_not_undo_a_concurrent_down`.
