# OP413: a member of the client group configures and drains the cluster

## Found by

Independent testing of the guards and permissions.

## Symptom

A user who was only in `--client-group` set the retention to 0, which deleted other users' results.

## Cause

The node forwarded these requests from any client connection.

## Fix

The node accepts them, and a placement for a drain, only if the socket's peer is the owner or root.

## Cost

None.

## Test

`test_client_group_cannot_configure_or_drain` in `tests/operations/test_owner_rights.py`.
