# CN52: after a join, ranks select the automatic clusters of different calls

## Found by

Review of the connectors' code.

## Symptom

A buffer with two shapes lost a rank for one dispatch. After the join, that rank took each call to the other shape's cluster, and every call failed.

## Cause

The shared records of shapes were indexed by each rank's own count of dispatches, which differs after an absence.

## Fix

The count restarts at a join, in a new set of records. A marker file gives all ranks the index of that set (CN78).

## Cost

None.

## Test

`test_ranks_select_the_same_clusters_after_a_join` in `tests/pytorch/test_python_torch_deep_ep_faults.py`.
