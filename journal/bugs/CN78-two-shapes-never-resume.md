# CN78: a DeepEP buffer with two shapes does not resume after a pause (open)

## Found by

Independent testing of the connectors.

## Symptom

With `timeout=4`, one rank was paused for 3.5 s or 4.5 s. All ranks restarted after the `JOIN`, and then kept timing out. No wrong sum was seen. A buffer with one shape resumes.

## Cause

Each shape has its own cluster and job, and a join aligns the ranks' calls in one job only. In the other, the paused rank has made fewer calls, so after the restart it gets the failures of old steps at once. It then waits on one cluster while its peers wait on the other. If the old failure is a `JOIN`, the rank also restarts alone.

## Failed attempts

Each rank recorded its timed-out steps in the shared directory, with the index of its restart, and repeated a call that failed with a step from before its latest restart. That passed the test and both pauses above. But 4 of 4 runs with three ranks and random pauses of 3 s to 9 s still hung, so it was reverted. It does not extend to an old `JOIN`, which the peers may get without a step number, or to two joins with no dispatch between them, which share an index.

Calling `synchronize` on all clients after a join was not built: it does nothing on a rank that has no failed call in that job. Also untried: start new jobs on all clusters at each join, which needs a barrier that tolerates dead ranks.

## Test

`test_ranks_select_the_same_clusters_after_a_join[True]` in `tests/test_python_torch_deep_ep_faults.py`, an expected failure.
