# ST884: `fetch` calls a result lost that the import of outcomes restores

**Open.**

## Found by

Independent testing of a fix, on real processes.

## Symptom

The nodes were killed right after a step that the recovered etcd member had missed. `fetch` raised `ResultLost` until `up` on the old members' hosts had copied the outcome, and then succeeded.

## Cause

The holders keep the sealed copy, but only the outcome gives it a step number. The fix of OP11 made `get_outcome` raise `ResultUnreachable` until the import; `ReportMissingResult` still decides by the absent machines alone.

## Test

`test_result_of_a_missed_step_is_not_called_lost_before_the_import` in `tests/etcd/test_recovery_branches.py`, an expected failure. Only `--runxfail` runs it. No fix was tried.
