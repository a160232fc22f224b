# OP38: a spare replaces a running host with `--wiring`

## Found by

Independent testing of the operator's tools.

## Symptom

The running host exited, and refused to start for good.

## Cause

The spare probes the host's address, and wired nodes listened only on their link addresses.

## Fix

A node always listens on its host's address too. The log's list of members would not do, since it keeps a dead host while the rest has no quorum.

## Cost

One more socket a wired node.

## Test

`test_spare_is_refused_while_its_wired_predecessor_runs` in `tests/operations/test_spares.py`.
