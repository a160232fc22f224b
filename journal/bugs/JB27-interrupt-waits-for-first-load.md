# JB27: Ctrl-C in `connect` waits for the whole first load

## Found by

Independent testing of the clients.

## Symptom

`KeyboardInterrupt` came only when `load_fn` had returned.

## Cause

A C++ constructor that throws must wait for its running callbacks.

## Fix

Python waits for the first loads in a second native call. After an interrupt it closes the client in the background.

## Cost

`ClientOptions::waits_for_first_loads` and `Client::WaitForFirstLoads` are new.

## Test

`test_interrupts_end_connect_and_then_the_exit_during_an_endless_load` in `tests/client/test_python_interrupts.py`.
