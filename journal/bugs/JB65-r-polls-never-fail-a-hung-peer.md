# JB65: polls never fail the step of a peer that hangs but sends heartbeats (a limit)

## Found by

Review of the fix of [JB65](JB65-interrupted-synchronize-fails-step.md).

## Symptom

A rank that has dropped its handle and only calls `synchronize(timeout=0)` gets `OutcomeUnknown` for as long as its peer neither combines nor stops. Callers that wait for overlapping dispatches in different orders wait until a timeout.

## Cause

A peer may compute for any time between its dispatch and its combine.

## Fix

None is possible for the polls. Up to any time, a peer that hangs has sent what a slower one has, and polls that fail the first fail the second, which is JB65.
No call blocks: each poll returns at once, and any later step, or one `synchronize` as long as the dispatch's timeout, fails the step.

The same holds for the overlapping callers. A rank that waits for one step may combine the other on a second thread at any time, so only a timeout can end that wait.

## Cost

None.

## Test

`test_repeated_polls_fail_no_step_of_a_slow_peer` in `tests/client/test_python_dropped_handles.py` requires this behavior, and `test_ranks_that_combine_in_opposite_orders_get_whole_sums_or_errors` in `tests/pytorch/test_python_torch_deep_ep_pairing.py` that the timeout ends the other wait.
