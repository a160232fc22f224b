# CN7: DeepEP's ranks pair different layers after a join

## Found by

Independent testing of the connectors.

## Symptom

After a machine's restart, all ranks restarted at the first layer on `JOIN`, as the manual says. Every later sum was wrong, with no error.

## Cause

Labels counted a buffer's dispatches since its construction. The returning rank had made fewer calls, so it alone got `MISMATCH` until it had caught up, while the others repeated their first layer.

## Fix

Every `JOIN` resets the count. The error of `MISMATCH`, which only some ranks get, says to continue.

## Cost

A caller that ignores `JOIN` used to pair up again by accident, and no longer does. The buffer cannot tell it from one that restarts.

## Test

`test_ranks_that_restart_after_a_join_pair_the_same_layers` in `tests/pytorch/test_python_torch_deep_ep_faults.py`.
