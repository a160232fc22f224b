# JB37: `synchronize` raises `TokensRefused` with an unusable result

## Found by

Independent testing of the clients.

## Symptom

The exception's `result` could not be indexed.

## Cause

It was the native object, which only the other calls converted.

## Fix

`synchronize` converts it too.

## Cost

None.

## Test

`test_synchronize_raises_a_refusal_with_a_usable_result` in `tests/client/test_python_tickets.py`.
