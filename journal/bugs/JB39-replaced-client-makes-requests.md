# JB39: a replaced client can still release results and change the placement

## Found by

Independent testing of the clients.

## Symptom

Its steps raised `ClientRejected`, but its other calls succeeded.

## Cause

Those use connections of their own, which know nothing of the client.

## Fix

Every request first throws the client's fatal error.

## Cost

A rejected client's tickets must be resolved through another client.

## Test

`test_replaced_client_can_make_no_request` in `tests/client/test_python_tickets.py`.
