# CN701: a manifest without its files hides a stored version

## Found by

Reading the code for CN401.

## Symptom

If a later launch reached a stored version and was killed while it deleted its files, that version could not be restored.

## Cause

`parallelize` read the latest manifest of a version, and only the files of that update, although others had the same values.

## Fix

If an expert's file is absent, any file with its digest is read. That also covers a move to a process whose version was replaced and restored in its absence.

## Cost

None.

## Test

`test_later_manifest_without_its_files_hides_no_stored_version` in `tests/pytorch/test_python_torch_stored_versions.py`.
