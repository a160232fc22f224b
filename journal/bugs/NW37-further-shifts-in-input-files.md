# NW37: per-layer archives are joined, and further empty cells shift counts (partly open)

## Found by

Independent testing of input files.

## Symptom

`layer0.npz layer1.npz` gave one layer. In a counts file, a first row of empty cells, empty last cells and a cell `######` dropped a layer or experts.

## Cause

The fix of NW20 did not cover archives, and that of NW18 exempted these cells.

## Fix

An array whose label names no layer takes the layer of its file. Those cells are rejected with their line. A single column under pandas' header `0`
still reads as one more expert, since it cannot be told from a count of zero. It is rejected only above a multiple of 8 counts.

## Cost

A sheet with empty rows above its counts must be trimmed.

## Test

`test_archives_that_are_named_after_layers_stay_apart` in `tests/tools/test_import.py`, and `test_invalid_counts_file_names_the_cause` in
`tests/placement/test_place.py`.

`test_pandas_header_above_a_single_column_adds_no_expert` in `tests/placement/test_place.py` is an expected failure.
