# OP408: failed non-durable steps count as completed

## Found by

Independent testing of the operator's commands, on real processes.

## Symptom

The counter was 6 after one success and five timeouts.

## Cause

A step counted when the job's first rank had finished.

## Fix

The client, which decides the step, counts it with its tokens and its time.

## Cost

40 more bytes in two client messages.

## Test

`test_counts_follow_the_outcomes_of_the_client` in `tests/operations/test_non_durable_status.py`.
