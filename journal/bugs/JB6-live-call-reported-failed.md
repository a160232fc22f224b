# JB6: a call without an index is reported failed, and then commits

## Found by

Independent testing of the clients.

## Symptom

While a job had not resumed, `synchronize` timed out, and `get_outcome` said that the waiting call had failed. It then committed.

## Cause

A call without an index had the ticket (0, 0), which also stands for a call that ended before it was sent.

## Fix

Such a live call gets a ticket with its serial. Its own client remembers the index that the call gets, and waits for it. Any other client
raises `InvalidArgument`, as all do for the ticket of `apply_placement`.

## Cost

The client keeps one map entry for each such ticket.

## Test

`test_call_without_an_index_has_a_ticket_that_its_client_resolves` in `tests/client/test_python_tickets.py`.
