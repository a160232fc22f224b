# JB412: an exit while a daemon thread is in `update_fn` crashes

## Found by

A test of the client with real processes.

## Symptom

The process ended with SIGSEGV in the interpreter's finalization.

## Cause

The exit waited for the worker's other functions, but not for `update_fn`, whose thread Python then ended within native frames.

## Fix

`update_fn` counts as a running function. Its own calls are not suspended at the exit, which would wait for them forever.

## Cost

The exit waits for the update, or for Ctrl-C.

## Test

`test_exit_waits_for_the_update_of_a_daemon_thread` in `tests/client/test_python_model_updates.py`.
