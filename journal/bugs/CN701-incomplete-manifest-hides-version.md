# CN701: a manifest without its files hides a stored version

## Found by

Reading the code for CN401.

## Symptom

If a later launch reached a stored version and was killed while it deleted its files, that version could not be restored.

## Cause

`parallelize` read the latest manifest of a version, whether or not its files existed.

## Fix

It prefers the latest one whose files all exist.

## Cost

None.

## Test

`test_later_manifest_without_its_files_hides_no_stored_version` in `tests/pytorch/test_python_torch_stored_versions.py`.
