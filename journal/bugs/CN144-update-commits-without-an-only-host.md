# CN144: an update commits without the only host of an expert

## Found by

A loop of updates on four processes without replicas, during random moves and restarts of machines. One of two runs showed it. Never released.

## Symptom

The update returned in three processes and raised in the fourth, which stayed alive. All later passes and updates raised.
Without a `version_directory`, neither version would have been complete any more.

## Cause

An update allows lost ranks, so that a dead process whose experts have replicas does not block it. The collection of digests proves that each expert has a host, but that host's machine could die between it and the commit step.

## Fix

Only the ranks that the entry step has lost may be missing from the later steps. All survivors see the same outcome of the commit step, so they fail together.
A process whose machine dies after that step learns the outcome when the machine returns.

## Cost

A death during an update fails it also if the experts have replicas. A repetition then succeeds.

## Test

`test_machine_that_dies_before_the_commit_fails_the_update_in_all_processes` in `tests/pytorch/test_python_torch_weight_versions.py`.
