# JB17: `close` fails the step of a dropped handle

## Found by

Independent testing of the clients.

## Symptom

A rank dropped its handle and closed. Its peer, which computed for 3 s, got `StepFailed`.

## Cause

After 1 s, `close` cancelled all open calls, the discarded ones too.

## Fix

It sends no `Cancel` for a discarded call. The rank is lost in that step instead.

## Cost

None.

## Test

`test_close_with_a_dropped_handle_fails_no_step` in `tests/client/test_python_dropped_handles.py`.
