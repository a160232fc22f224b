# JB560: the held sums of one job starve other jobs at a relay

## Found by

A review of the memory bounds, and then a test on real processes under a limit on their address space.

## Symptom

A relay with 60 MiB to spare held 35 MiB of sums that waited for a slow worker. Another job's step of 4 tokens, on healthy machines, timed out. Release 0.5.0 needed 0.01 s.

## Cause

The limit of the sums, and the minimum of one token, were common to the one-call steps of all jobs.

## Fix

Each job has that minimum, and may use an equal share of the limit when the limit is reached. The minimum alone would pass one token for each round trip. The small step now takes 0.02 s.

## Cost

The sums of several jobs can exceed the limit by their shares. The limit is measured anew as they grow.

## Test

`test_sums_that_wait_for_a_slow_worker_stop_no_other_job` in `tests/network/test_node_memory.py`.
