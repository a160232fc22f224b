# CN401: a later launch overwrites the manifest of a stored version

## Found by

Independent testing of the connectors.

## Symptom

A second launch reached the first one's final version by updates in another order, and updated again. The stored version could no longer be restored.

## Cause

A manifest's name had the version and the step, and each cluster numbers its steps anew. The new manifest listed the second launch's files, which its next update deleted.

## Fix

A manifest's name has a hash of its content, as the experts' files already had, so no write changes a file. Manifests with the earlier names are still read.

## Cost

None.

## Test

`test_launch_that_reaches_a_stored_version_changes_none_of_its_files` and `test_version_of_release_0_5_0_is_readable` in `tests/pytorch/test_python_torch_stored_versions.py`.
