# PL72: a write during a slow change misses a prepared replica (open)

## Found by

An independent retest of the fix of PL58.

## Symptom

Processes overwrite experts through `named_parameters()` during a change that adds replicas of them and lasts more than 10 s. All passes then raise. The program works in version 0.3.0.

## Cause

After its 10 s wait, a traversal lists the installed placement, without the loaded replicas. `get_expert_parameters()` has them.

## What remains

No fix was built. Listing the prepared replicas would shift the indexes as in PL58, with wrong outputs in place of an error. A wait without a timeout would block a process whose machine is down (PL71).

## Test

`test_write_during_a_slow_change_reaches_a_prepared_replica`, an expected failure, in `tests/test_python_torch_moving_experts.py`.
