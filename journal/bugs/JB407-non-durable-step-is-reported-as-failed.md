# JB407: `get_outcome` reports a completed non-durable step as failed

## Found by

A test of the client with real processes.

## Symptom

The `OutcomeUnknown` of a non-durable client's `synchronize` resolved to a failed step whose `result()` succeeded. The client's next two calls failed.

## Cause

Only `PendingStep` knew that such a call has no ticket. `synchronize` gave a real one, and the root recorded the unknown call as abandoned.

## Fix

The session gives `kNoTicket` for every non-durable call, and `get_outcome` raises `InvalidArgument` for it.

## Cost

None.

## Test

`test_timeout_of_a_non_durable_synchronize_has_no_outcome_to_query` in `tests/client/test_python_tickets.py`.
