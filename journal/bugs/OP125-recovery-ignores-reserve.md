# OP125: `recover` reports a full disk as an I/O error

## Found by

Independent testing of the operator's tools.

## Symptom

With 100 MiB free, `recover` failed with "Input/output error", and its partial copy filled the disk.

## Cause

It neither released the reserve nor checked the space for its copy of the member's data.

## Fix

It does both, and its error names the required and the free space.

## Cost

None.

## Test

`test_recovery_names_the_missing_space_and_uses_the_reserve` in `tests/network/test_node_resources.py`.
