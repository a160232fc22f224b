# JB24: a second Ctrl-C crashes a worker at its exit

## Found by

Independent testing of the clients.

## Symptom

After an interrupted `close`, the process died of SIGSEGV or SIGABRT.

## Cause

`close` unregistered the client although its expert function still ran, so the exit did not wait for it.

## Fix

The client stays registered until the native close has finished; see also [JB23](JB23-exit-during-first-load.md).

## Cost

None.

## Test

`test_exit_waits_for_the_expert_function_after_an_interrupted_close` in `tests/client/test_python_interrupts.py`.
