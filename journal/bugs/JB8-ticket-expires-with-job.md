# JB8: a ticket expires within seconds if its job ends

## Found by

Independent testing of the clients, and a check of recorded histories.

## Symptom

A client and its machine died with a call in flight. Once the machine was back, `get_outcome` raised `ResultExpired`.

## Cause

The job ended without deciding the call, and a node could not tell that from an expired outcome.

## Fix

`AbandonedCalls` keeps the next index of each ended job for 11 minutes of serving time. Later indexes resolve as failed, with `ABANDONED`
and without a step. A wait of the call's own client raises `RankLost`.

## Cost

24 bytes of the snapshot for each job that has recently ended.

## Test

`test_call_that_its_ended_job_never_decided_has_failed` in `tests/client/test_python_tickets.py`; the retention in `RootRoleTest`.
