# CN704: an update commits a version that no directory has whole

## Found by

Reading the code during independent testing of the connectors.

## Symptom

If only some processes had a `version_directory`, or each host its own, an update succeeded and its version could not be restored.

## Cause

Each process wrote its files and the manifest, and none looked for the others' files.

## Fix

Before it writes the manifest, a process requires all files of this update. Otherwise the update fails in all processes.

## Cost

One `stat` in each process for each changed expert.

## Test

`test_update_fails_unless_all_processes_share_the_directory` in `tests/pytorch/test_python_torch_stored_versions.py`.
