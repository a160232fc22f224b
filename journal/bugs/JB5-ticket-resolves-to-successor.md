# JB5: a ticket resolves to a call of the client's successor

## Found by

Independent testing of the clients, and a check of recorded histories.

## Symptom

A process that was ahead of its peer died with its machine. For its tickets, `get_outcome` said that the steps had committed with its rank,
and `fetch` returned the rows of the process that had replaced it.

## Cause

A ticket was a job and an index. The successor continues after the indexes that the log knows, and only the dead client and its node knew
the later ones.

## Fix

A ticket also names its client. `AbandonedCalls` derives from the existing log entries the first index in which a replaced client has no
rank. From there on, its tickets resolve as failed, without a step. A record lasts until its job's outcomes have expired.

## Cost

A ticket has a third element, and differs between the ranks of a call. Up to version 0.5.0 a pair was still accepted, and three of four such tickets resolved to the successor's commits; an incomplete ticket now raises `InvalidArgument`. The snapshot has a
further trailing field, with 32 bytes for each replaced client.

## Test

`test_ticket_of_a_dead_process_never_resolves_to_a_step_of_its_successor` in `tests/client/test_python_tickets.py`, and
`RootRoleTest.AbandonsTheLaterCallsOfEachReplacedClientUntilTheOutcomesExpire`.
