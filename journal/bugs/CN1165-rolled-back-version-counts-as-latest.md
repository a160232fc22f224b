# CN1165: a process with a rolled-back version disconnects the current ones

## Found by

Review of the code, and then a test with real nodes.

## Symptom

A process restarted with a version of an earlier launch. At the next update, the process that had the launch's latest version disconnected itself.

## Cause

Versions were ordered by their count of updates, which a manifest carries into later launches.

## Fix

A manifest has the id of its launch, and a version of another launch has the count 0. If no process has an update of this launch, different versions raise in all.

## Cost

A manifest has one more entry, so 0.5.0 cannot read new ones. Before a launch's first update, a process with a wrong version fails that update for all instead of leaving.

## Test

`test_process_with_a_version_of_an_earlier_launch_disconnects_no_other` in `tests/pytorch/test_python_torch_stored_versions.py`.
