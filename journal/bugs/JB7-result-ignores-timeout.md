# JB7: `result` ignores its timeout while the call has no index

## Found by

Independent testing of the clients.

## Symptom

After `synchronize`, `result(timeout=0.5)` blocked until the late peer arrived.

## Cause

The `OutcomeUnknown` needed the ticket, which waited for the call's index.

## Fix

`GetTicket` takes a timeout, after which it returns the ticket of [JB6](JB6-live-call-reported-failed.md). `result`, `get_outputs` and
`get_outcome` use it.

## Cost

None.

## Test

`test_call_without_an_index_has_a_ticket_that_its_client_resolves` in `tests/client/test_python_tickets.py`.
