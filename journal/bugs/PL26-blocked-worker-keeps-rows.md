# PL26: a blocked worker keeps the rows of all failed steps

## Found by

independent testing of inputs and limits

## Symptom

While its expert function was blocked, a worker grew by the size of each step that timed out.

## Cause

Cancelled requests were dropped only by a thread that could start a call.

## Fix

The cancellation itself drops them, and those of earlier connections.

## Cost

None.

## Test

`test_blocked_worker_frees_the_rows_of_failed_steps`.
