# OP889: a failed drain refills a machine that an overlapping drain has called safe

**Open.**

## Found by

Independent testing of a fix, on real processes.

## Symptom

A drain of machines 3 and 4 had emptied machine 3, and a second drain of only that one exited with 0. The first then failed, and its reversal made machine 3 an only host again.

## Cause

The fix of [OP885](OP885-reversal-fills-a-drained-machine.md) exempts the command's own machines, without which no drain could revert. The root does not know that a command has further changes, so the second drain cannot wait for it. No fix was tried.

## Test

`test_failed_drain_refills_no_machine_that_another_drain_has_released` in `tests/placement/test_failed_changes.py`, an expected failure. Only `--runxfail` runs it.
