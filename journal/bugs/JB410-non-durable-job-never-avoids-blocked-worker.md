# JB410: a non-durable job never avoids a blocked worker

## Found by

Independent testing of the clients, on real processes.

## Symptom

Every step timed out beside healthy replicas, and `status` had no problem. So did the steps of a durable caller that cancelled them.

## Cause

Only an outcome in the log told a host of a timeout.

## Fix

The rank tells the hosts of its unfinished tokens; see [non-durable-failures.md](../non-durable-failures.md). A host also notices a call that goes on after its cancellation.

## Cost

The failure comes one round trip later.

## Test

`test_non_durable_timeout_names_the_worker_and_the_next_step_avoids_it`, `test_worker_that_blocks_a_cancelled_step_is_avoided` in `tests/client/test_worker_state.py`.
