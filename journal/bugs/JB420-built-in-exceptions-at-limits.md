# JB420: calls raise built-in exceptions at a limit

## Found by

Tests of a client under limits on threads and address space.

## Symptom

`connect` raised `RuntimeError("Resource temporarily unavailable")`, and `exchange` raised `MemoryError("std::bad_alloc")`.
By the code, a thread for fetches or loads that could not start would have ended the process, and a two-call client without memory for its tokens lost its rank.

## Cause

Neither `std::system_error` nor `std::bad_alloc` was converted, and two threads started on demand.

## Fix

Both raise `Error`, with the purpose of the thread or with the needed and the available bytes. The threads that a client cannot do without start in `connect`.
A two-call client refuses the tokens that it cannot hold, and its `dispatch` raises; the rank stays.

The first version raised a plain `Error`, which tells a Python caller that its peers have seen the same. They had not, so a restarted pass could have paired with their next step.
The exception is now also a `MemoryError`, and still fails the next step until its outcome is resolved.

## Cost

One more idle thread for each client.

## Test

`tests/client/test_client_limits.py`.
