# OP16: commands take processes in containers for stopped ones

## Found by

Independent testing of the operator's tools.

## Symptom

With each node in a PID namespace, `status` said "stopped", and `down --if-safe --remove` deleted the data of running nodes.

## Cause

Liveness came from the pid file alone, whose pid belongs to the process's namespace.

## Fix

A process also holds a POSIX lock on `pid.lock`, across `exec`. If the recorded pid does not match, `F_GETLK` gives the holder's pid in the caller's namespace, or 0 if it is outside. Commands refuse to signal such a process, and report `EPERM` at once instead of waiting 60 s. Each start locks a new file, so a hard-linked copy of the directory shares no later lock.

## Cost

One descriptor a process.

## Test

`test_down_does_not_take_running_processes_for_stopped_ones` in `tests/operations/test_containers.py`.
