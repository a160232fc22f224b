# PL1: rows of unequal length install another placement or stop the cluster

## Found by

independent testing of placement changes

## Symptom

A placement whose layers had different slot counts, which `place` itself wrote for racks of unequal size, was installed with other hosts. If
an expert then had none, every node exited, also at each later start.

## Cause

Staging gave all rows the length of the first. Applying the committed Prepare entry threw for the invalid result.

## Fix

The root pads each machine's slots to the largest count before it stages, and the search returns rows of one length. A recorded placement
that is invalid counts as abandoned, which reopens the clusters that 0.3.0 has stopped: no Switch can follow such an entry. A check of equal
lengths in `Placement` would have stopped existing clusters instead.

## Cost

`get_placement` returns the padded rows.

## Test

`KeepsTheHostsOfRowsOfUnequalLength` and `TreatsRecordedInvalidPlacementAsAbandoned`; `tests/storage/test_stored_format.py` opens
`format_2_invalid_placement`, a cluster that commit 615ae9a has stopped in this way.
