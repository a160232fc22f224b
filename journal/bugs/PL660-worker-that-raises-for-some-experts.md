# PL660: a worker that raises for only some experts counts as their host

**Open.**

## Found by

A review of the fix of PL403, and then a test on real processes.

## Symptom

One expert raises in every call while the worker's others succeed. Its tokens are refused, and `unhosted_experts` is empty. By the code, `drain` and the rebalancer can leave that replica as the only one.

## Cause

A machine has one state for all of its experts, and a batch with any output resets it.

## Fix

None was built. Marking the whole worker would list its working experts as unhosted, and an expert that raises everywhere would disable each worker to which it is moved.
A fix needs the failing replicas in the link state, and searches and repairs that exclude pairs of an expert and a host.

## Test

`test_expert_that_always_raises_beside_working_ones_is_unhosted` in `tests/client/test_worker_state.py`, an expected failure.
