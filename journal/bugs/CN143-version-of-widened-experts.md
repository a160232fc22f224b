# CN143: a version of widened experts cannot be restored

## Found by

`parallelize(..., version_directory=...).float()`, an update, and a restart with `version=`. Never released.

## Symptom

Without `dtype`, the restart raised because it would round the stored experts. With `dtype=torch.float32`, it raised because the version belonged to another model id.

## Cause

The default model id covers the dtype of `parallelize`, and a later conversion changes the stored experts but not that id.

## Fix

With a `version_directory`, a conversion of served experts to another dtype raises and names `dtype=`.
Widening a layer to the dtype of its files at the restart would also work, but must open every file, and conflicts with the conversion of a loaded model to its `dtype`.

## Cost

None.

## Test

`test_no_conversion_makes_a_stored_version_unreadable` in `tests/pytorch/test_python_torch_weight_versions.py`.
