# OP805: a repeated `drain` says that drained machines stay in service

## Found by

Independent testing of the fix of OP562, on real processes.

## Symptom

The first `drain` of a dead host failed and left it drained. The host returned, and the repetition said "stay in service".

## Cause

`Drainer::Drain` reverts only `newly_drained`, but its message named all machines.

## Fix

The message names the machines that stay drained apart from the others.

## Cost

None.

## Test

`test_repeated_drain_that_fails_says_that_the_machine_stays_drained` in `tests/placement/test_failed_changes.py`.
