# CN73: an outage at its first request still ends `parallelize`

## Found by

The test of CN45, which failed once on a loaded host.

## Symptom

`parallelize` raised `Unavailable` directly after the nodes were restarted.

## Cause

The fix of CN45 did not repeat the reads of the placement.

## Fix

They are repeated too, the first one for at most 30 s.

## Cost

With a stopped cluster, `parallelize` raises after 30 s instead of at once.

## Test

`test_start_begins_during_an_outage_of_the_cluster` in `tests/pytorch/test_python_torch_serving.py`.
