# JB528: another client's `StepFailed` in a block makes the peers wait for their timeout

## Found by

A test of the client with real processes.

## Symptom

The peer waited 17 s with `timeout=20`, and was told that the rank had not submitted.

## Cause

The scope omitted `reject_step` for every `StepFailed`, as if its own job had seen it.

## Fix

It omits the rejection only if this client's latest step has failed.

## Cost

None.

## Test

`test_failure_of_another_client_in_the_block_reaches_the_peers` in `tests/client/test_python_iterations.py`.
