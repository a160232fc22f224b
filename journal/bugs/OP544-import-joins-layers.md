# OP544: `import trace` joins different layers into one

## Found by

Independent testing of the operator's tools with files as hooks save them.

## Symptom

Four files `layerN.npy` of `[1, tokens, top_k]`, or records with `layer_index`, became one layer with four times the tokens.

## Cause

A name's layer counted only for two axes, and a record without one of three keys was layer 0.

## Fix

A named layer may keep a batch axis of 1, and another shape with three axes is refused unless `--first-axis` is given or the number is one of its sizes. `layer_index` is a key, and records without a layer get a note.

## Cost

None.

## Test

`test_files_of_one_layer_may_keep_a_batch_axis` in `tests/tools/test_import.py`.
