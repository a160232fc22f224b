# JB408: `get_outcome` reports a `set_model_id` as not committed

## Found by

A test of the client with real processes.

## Symptom

While etcd had no quorum, the change resolved as not committed. The cluster then recorded it.

## Cause

Its exception had an empty ticket, which stood for a call that was never sent.

## Fix

It has `kNoTicket`, and a ticket without a client is rejected. The error says to repeat the call.

## Cost

None.

## Test

`test_change_of_the_model_id_has_no_outcome_to_query` in `tests/client/test_python_tickets.py`.
