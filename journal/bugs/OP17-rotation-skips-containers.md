# OP17: `rotate` succeeds without restarting members in containers

## Found by

Independent testing of the operator's tools.

## Symptom

`rotate` reported success, while etcd accepted only the old credentials.

## Cause

It skipped the members that it took for stopped; see OP16.

## Fix

It now finds them, and ends them for their service manager. If it cannot signal a member, it asks for the restart and waits until the member has loaded the new authorities.

## Cost

None.

## Test

`test_rotation_restarts_members_in_containers` in `tests/operations/test_containers.py`.
