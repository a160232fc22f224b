# JB11: an exception before a call shifts all later calls

## Found by

Review of the history.

## Symptom

After a `MemoryError` in `submit` or `dispatch`, or Ctrl-C while the inputs were converted, each later call of that rank paired with its
peers' previous one.

## Cause

These exceptions left before the client had given the call an index. Every other exception uses one up, with a rejection.

## Fix

The binding rejects the step if borrowing or copying the inputs throws, and `_convert_call` does so for any `BaseException`.

## Cost

None.

## Test

The tests of a memory error and of an interrupt in `tests/client/test_python_call_errors.py`.
