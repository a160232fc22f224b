# OP24: `down --if-safe` refuses when an epoch has just begun

## Found by

A fault test that failed in 1 of 10 runs.

## Symptom

After a successful `drain`, `down --if-safe` refused with "this host may have the only copy of some results".

## Cause

Each epoch counts the copies again. The command took one status, and the counts in it could still be unknown.

## Fix

The command repeats its check for up to 10 s while no root answers, the counts are unknown or repairs are under way, and otherwise for 2 s. It still refuses what stays unknown.

## Cost

A refusal takes 2 to 10 s.

## Test

`test_safe_stop_waits_until_the_copies_are_counted` in `tests/operations/test_stop_checks.py`.
