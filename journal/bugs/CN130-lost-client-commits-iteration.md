# CN130: a lost client commits an iteration that it took no part in

## Found by

A fault campaign on the first form of `run_iteration`, before any release.

## Symptom

With `allow_lost_ranks=True`, the client of a dead or paused machine left its blocks without an error, once 60 in a row, at other indexes than its peers had for those steps. Three of five runs showed it.

## Cause

A lost client's call gets the outcome of its peers' step with the same call index, whatever its label, and lists the client's own ranks in `lost_ranks`. Only reading a lost rank's result raises, and the scope's steps have none.

## Fix

The scope raises if a step has lost all ranks of the client.

## Cost

None.

## Test

`test_lost_client_does_not_commit_with_the_other_ranks` in `tests/client/test_python_iterations.py`.
