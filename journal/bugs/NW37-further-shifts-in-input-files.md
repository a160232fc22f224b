# NW37: per-layer archives are joined, and further empty cells shift counts

## Found by

Independent testing of input files.

## Symptom

`layer0.npz layer1.npz` gave one layer. In a counts file, a first row of empty cells, empty last cells and a cell `######` dropped a layer or experts.

## Cause

The fix of NW20 did not cover archives, and that of NW18 exempted these cells.

## Fix

An array whose label names no layer takes the layer of its file. Those cells are rejected with their line. A single column that starts with 0 needs `--experts`, which tells pandas' header
from a count of zero. The first fix asked for that only above a multiple of 8 counts, and so read other models with one more expert.

## Cost

A sheet with empty rows above its counts must be trimmed. A column whose first expert has no load needs the flag.

## Test

`test_archives_that_are_named_after_layers_stay_apart` in `tests/tools/test_import.py`, and `test_invalid_counts_file_names_the_cause` and
`test_counts_table_gives_most_replicas_to_its_hot_experts` in `tests/placement/test_place.py`.
