# OP14: `down --if-safe` stops a host that connects the others

## Found by

Independent testing of the operator's tools.

## Symptom

With one slab of the torus out, `--if-safe` stopped a second one. The rest split, and no host served.

## Cause

The check subtracted the local machines from the members, and assumed that all others remain.

## Fix

It requires the other members in service to be connected without this host, and evaluates the quorum and the experts for their component.

## Cost

None.

## Test

`test_host_that_connects_the_others_is_not_safe_to_stop` in `tests/operations/test_stop_checks.py`.
