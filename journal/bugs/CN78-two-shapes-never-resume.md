# CN78: a DeepEP buffer with two shapes does not resume after a pause

## Found by

Independent testing of the connectors.

## Symptom

With `timeout=4`, one rank was paused for 3.5 s or 4.5 s. All ranks restarted after the `JOIN`, and then kept timing out. No wrong sum was seen. A buffer with one shape resumed.

## Cause

Each shape has its own cluster and job, and a join aligns the ranks' calls in one job only. In the other, the paused rank had made fewer calls, so after the restart it got the failures of old steps at once. It then waited on one cluster while its peers waited on the other. A skipped `combine` whose own step timed out had the same effect without a join.

## Fix

The first rank that gets a `JOIN` creates a marker in the shared directory. Each rank raises `JOIN` when it sees the marker, closes its clients, and continues in new jobs whose name has the restart's index. Calls before and after a restart thus never share a job.

A call that fails with the `TIMEOUT` of a lower label is repeated, as it was after a `MISMATCH`.

## Failed attempts

Each rank recorded its timed-out steps in the shared directory, and repeated a call that failed with a step from before its latest restart. Runs with random pauses still hung, since that does not extend to an old `JOIN`.

Calling `synchronize` on all clients after a join was not built: it does nothing on a rank that has no failed call in that job.

## Cost

On clusters that the buffer starts, a layer checks for the marker three times, and a join costs a status query and a connection for each shape. A rank that restarts over `timeout` later than the others joins again. The new jobs wait for a paused rank that the old ones had lost, for up to 1.5 times `timeout` and one failed step each.

## Test

`test_ranks_select_the_same_clusters_after_a_join`, `test_handles_and_a_dead_machine_on_another_cluster_outlast_a_join` and `test_skipped_combine_that_times_out_on_one_of_two_clusters_shifts_no_layer` in `tests/pytorch/test_python_torch_deep_ep_faults.py`.
