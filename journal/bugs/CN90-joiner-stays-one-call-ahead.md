# CN90: training never resumes if a process is late in the pass after a join

## Found by

Testing of the fix of CN63 with restarts of machines.

## Symptom

A machine restarted, and all processes got the `JOIN`. Another process was later than `timeout` in the next pass. With a collective between the attempts, each later one failed.

## Cause

The joiner's dispatch timed out before it had an index, and raised `OutcomeUnknown`. Once the job had resumed, that call took the index of the others' next pass, so the joiner stayed one call ahead.

## Fix

After such a timeout the process calls `synchronize`, which fails the call without an index.

## Cost

The next pass fails with one more `JOIN`, on all processes.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_pass_pairing.py`.
