# JB34: `get_outcome` fails the queued steps of a live client

## Found by

Independent testing of the clients.

## Symptom

A query for a step behind the window failed the earlier queued steps with `ABANDONED`.

## Cause

The root abandoned each next call that no machine had at that moment, and took a missing answer for an absent call.

## Fix

A client first waits until it has sent its own call. The root needs the answers of all of the call's ranks that are members, and in a
healthy job a second empty round, 2 s later.

## Cost

Resolving a call that nobody has takes 2 s longer while its job has a live client.

## Test

`test_query_for_a_queued_step_fails_no_earlier_step` in `tests/client/test_python_tickets.py`, and
`RootRoleTest.AbandonsAQueriedCallOfALiveClientOnlyAfterTwoRoundsOfAllRanks`.
