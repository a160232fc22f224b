# PL84: a pause of a machine during a dispatch blocks all later placement changes

## Found by

Independent testing of the core.

## Symptom

After a machine had been paused for 1.5 s, `apply_placement` and `drain` timed out, and the rebalancer stalled, although every handle was combined.

## Cause

Its rank had received requests, but not the end of the dispatch. The client kept them if the step was combined, and with them the lease of PL8, for which `drop_fn` waits.

## Fix

The requests are freed when any two-call step ends.

## Cost

None.

## Test

`test_rank_that_is_evicted_during_a_dispatch_drops_its_experts_later` in `tests/client/test_python_two_call_hosts.py`.
