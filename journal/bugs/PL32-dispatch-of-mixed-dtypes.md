# PL32: ranks that dispatch different dtypes get refusals for healthy experts

## Found by

review of the history

## Symptom

One rank dispatched BF16 rows and another FP8 rows. Each refused the other's tokens.

## Cause

A rank receives one array, so its client refused the rows of the other dtype.

## Fix

The shape that the ranks of a two-call step must agree on includes the dtype of those that have tokens, so the step fails with `MISMATCH`.
One-call steps can still mix dtypes.

## Cost

A field in the link protocol.

## Test

`test_dispatch_of_different_dtypes_fails_unless_one_has_no_tokens`.
