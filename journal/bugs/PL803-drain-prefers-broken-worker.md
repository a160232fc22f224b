# PL803: `drain` moves only replicas to a broken worker on probation

## Found by

Independent testing of the fix of PL571, on real processes.

## Symptom

`drain` succeeded, and a quarter of the tokens of each later step was refused.

## Cause

A worker on probation counts as serving, and is empty, so the repair preferred it.

## Fix

`Drainer::RepairRows` treats a failing worker as no host, on probation or not.

## Cost

`drain` refuses if only a worker on probation has free slots.

## Test

`test_drain_moves_no_expert_to_a_worker_on_probation` in `tests/client/test_worker_state.py`.
