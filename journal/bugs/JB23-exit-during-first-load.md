# JB23: the exit aborts while a daemon thread's `connect` loads experts

## Found by

Independent testing of the clients.

## Symptom

The process died of SIGABRT or SIGSEGV when its main thread ended.

## Cause

The exit handler closes only the clients that `connect` has returned, so `load_fn` still ran while the interpreter was finalized.

## Fix

`connect` registers the client before it waits for the loads. Last of all, the exit handler lets no function of any worker begin, and waits
for the running ones. Ctrl-C during that wait ends the process by SIGINT.

## Cost

None.

## Test

`test_exit_waits_for_the_load_of_a_daemon_thread_in_connect` in `tests/client/test_python_interrupts.py`.
