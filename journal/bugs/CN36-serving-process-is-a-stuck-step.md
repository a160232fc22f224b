# CN36: a process that only serves causes a lasting `stuck_steps` alert

## Found by

Review of the connectors' code.

## Symptom

The status reported a stuck step for as long as a finished process served the others.

## Cause

That process waits in a step of all ranks.

## Fix

The step has a reserved label, for which the root reports no wait.

## Cost

None.

## Test

`test_process_that_only_serves_is_no_stuck_step` in `tests/pytorch/test_python_torch_serving.py`.
