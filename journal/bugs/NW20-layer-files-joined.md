# NW20: per-layer files are imported as one layer

## Found by

Independent testing of input files.

## Symptom

`import trace 0.npy 1.npy`, or `layer0/ids.npy layer1/ids.npy`, gave one layer with all the tokens, and no note.

## Cause

Only the first `layerN` of the file's own name was read, and any other file became layer 0.

## Fix

The layer is the last one that the stem names, else that of the directory, else a bare number, with a note. Joining several files into one layer
prints a note too.

## Cost

Parts of one layer that are named `0.npy`, `1.npy` must be renamed.

## Test

`test_files_that_are_named_after_layers_stay_apart` and `test_joining_files_into_one_layer_is_reported` in `tests/tools/test_import.py`.
