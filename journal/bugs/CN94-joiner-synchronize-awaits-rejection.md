# CN94: a joiner's `synchronize` waits for its own rejection

## Found by

Independent testing of the clients.

## Symptom

A host restarted during a backward pass. Each `synchronize` on it raised `OutcomeUnknown`, while the peers waited in a collective.

## Cause

The backward pass called `reject_step` when the client was already joining. That call ended only with the join's failure, at the peers' next call.

## Fix

A client that returns to its job ends a rejection at once while it has yet to report the join. The join's failure would have replaced it anyway.

## Cost

None.

## Test

`test_synchronize_of_a_joiner_does_not_wait_for_its_rejection` in `tests/client/test_python_restarts.py`.
