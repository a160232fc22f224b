# CN533: an exception during an update's commit deletes the committed version

## Found by

Independent testing of the connectors, with a signal handler that raises.

## Symptom

One process deleted the new version's files, and another, which had committed, those of the old one.

## Cause

Every exception but `OutcomeUnknown` was taken as proof that nothing had committed.

## Fix

A process deletes the new files only if it never reached the commit, or the cluster has reported a failed step.

## Cost

After any other exception, unused files may stay in `version_directory`.

## Test

`test_exception_during_the_commit_deletes_no_committed_file` in `tests/pytorch/test_python_torch_stored_versions.py`.
