# CN702: a new `version_directory` may be absent after a power loss

## Found by

A comparison of the code with fsync(2). No power loss was run.

## Symptom

By that manual, the committed files of a new directory could be lost with its entry.

## Cause

Only the files and the directory itself were synced.

## Fix

`parallelize` syncs the directory's ancestors, up to their mount point.

## Cost

A few syncs at the start.

## Test

`test_entries_of_a_new_version_directory_are_synced` in `tests/pytorch/test_python_torch_stored_versions.py`.
