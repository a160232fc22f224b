# JB500: `cancel` of one non-durable step hides the failures of the others

## Found by

A test of the client with real processes.

## Symptom

`synchronize` and `close` returned normally although another step in flight had failed.

## Cause

A cancellation counted as the delivery of its `StepFailed`, which reports all steps that fail together.

## Fix

A cancellation or an interrupt removes only its own call's error.

## Cost

None.

## Test

`test_cancellation_reports_no_failure_of_another_non_durable_step` in `tests/client/test_python_tickets.py`.
