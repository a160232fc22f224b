# PL881: one client's invalid rows block `drain` until a worker restarts

**Open.**

## Found by

Independent testing of a fix, on real processes.

## Symptom

An expert raised for a client's NaN rows, and the rebalancer moved it through all four workers. Long after the input had ended, `drain` of its host failed, although `status` showed no problem.

## Cause

Since the fix of PL660, a worker stays marked as failing for an expert that has moved away. Only a successful call clears the mark, and no token goes there.

## Options

Neither was built. Letting a mark expire would let `drain` rely on a replica that is known to fail, which is PL660's wrong answer. A trial as a further replica, as for a worker on probation, would be right, but `drain` would have to wait for its tokens.

## Test

`test_invalid_rows_of_a_client_block_no_later_drain` in `tests/client/test_failing_replicas.py`, an expected failure. Only `--runxfail` runs it.
