# OP561: `drain` calls machines safe to stop, and no durable step commits afterwards

## Found by

A test of the fix of ST400.

## Symptom

With the other machines of a second host dead, the drain of its last one exited with 0, and each step failed with `TOO_FEW_MACHINES`.

## Cause

`status` and `down --if-safe` had the new rule on two hosts or racks, and `drain` had not.

## Fix

`drain` calls the same function, and refuses a change that would break that rule.

## Cost

None.

## Test

`test_drain_leaves_no_single_host_beside_a_dead_one` in `tests/storage/test_missing_failure_domain.py`.
