# PL803: `drain` moves only replicas to a broken worker on probation

## Found by

Independent testing of the fix of PL571, on real processes.

## Symptom

`drain` succeeded, and a quarter of the tokens of each later step was refused.

## Cause

A worker on probation counted as serving, and was empty, so the repair preferred it.

## Fix

A worker on probation does not serve; see [PL804](PL804-probation-replaces-replica.md).

## Cost

`drain` refuses if only a worker on probation has free slots.

## Test

`test_no_command_relies_on_a_worker_on_probation` in `tests/client/test_worker_state.py`.
