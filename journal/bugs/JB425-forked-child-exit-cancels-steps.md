# JB425: a forked child's normal exit cancels its own steps

## Found by

A test of the client with real processes.

## Symptom

The child's last step failed with `REJECTED`, if a thread of the parent had been in a call at the fork.

## Cause

The child inherited the count of blocked threads without the threads, and an exit with a blocked thread does not wait.

## Fix

The child counts only the thread that has forked.

## Cost

None.

## Test

`test_exit_of_a_forked_child_waits_for_its_own_steps` in `tests/client/test_python_process.py`.
