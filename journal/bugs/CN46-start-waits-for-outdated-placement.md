# CN46: `parallelize` waits for machines that the placement no longer needs

## Found by

Independent testing of the connectors.

## Symptom

An operator repaired the placement around a dead machine, and the processes still waited for their whole timeout.

## Cause

The wait used the placement from before the experts were loaded.

## Fix

It uses the unhosted experts of each status.

## Cost

None.

## Test

`test_start_follows_a_placement_that_needs_no_absent_process` in `tests/pytorch/test_python_torch_serving.py`.
