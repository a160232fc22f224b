# JB14: after `synchronize`, a paused peer is never lost

## Found by

Independent testing of the clients, and a check of recorded histories.

## Symptom

Every call raised `OutcomeUnknown`, and the status showed no problem.

## Cause

A client that skips to the job's next start sends no call, so no node had a timeout. A paused client is lost only after one.

## Fix

`Skip` carries the timeout of the waiting call, and the node reports it as slow and as expired like any other. If the job then starts in
time, the call runs.

## Cost

None.

## Test

`test_paused_peer_is_lost_although_the_caller_has_synchronized` in `tests/client/test_python_restarts.py`.
