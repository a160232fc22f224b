# CN45: a short outage ends `parallelize` while it waits for the other processes

## Found by

Independent testing of the connectors.

## Symptom

A node was down for a second, and `parallelize` raised the exit code of `hulmesh status`.

## Cause

The wait did not repeat a status that failed.

## Fix

It repeats it until `timeout`, and then raises `Unavailable`. So does the connection of a process whose machine is absent when it has loaded its experts.

## Cost

None.

## Test

`test_start_outlasts_an_outage_of_the_cluster` and `test_start_waits_for_the_machine_of_its_process` in `tests/pytorch/test_python_torch_serving.py`.
