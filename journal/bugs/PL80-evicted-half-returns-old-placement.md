# PL80: `get_placement` on an evicted half returns the old placement

## Found by

Independent testing of the core.

## Symptom

One of two equal hosts lost its network, and `apply_placement` returned on the other. `get_placement` on the first still gave the old rows. So did a root's host directly after a pause.

## Cause

PL15's fix relied on the status, which both halves give, and so does a resumed root with outdated link states.

## Fix

The client first has the node confirm its state through the log, as a fetch of an undecided step does.
The status still needs no etcd. On such a host it lists the critical problem `etcd_quorum`, and fails with `--check`.

## Cost

`get_placement` takes one transaction, and waits while etcd has no quorum. So does a backward pass of `exchange`, which uses it. Reading a result does not (CN97).

## Test

`test_evicted_half_gives_no_placement` in `tests/placement/test_placement_commands.py`.
