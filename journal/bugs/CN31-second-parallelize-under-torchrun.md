# CN31: a second `parallelize` under torchrun hangs or fails

## Found by

Independent testing of the connectors.

## Symptom

gloo refused the connection, or waited past `timeout`.

## Cause

Each call created and destroyed the default process group, and torchrun's store kept the first group's addresses.

## Fix

The group lasts until the process exits.

## Cost

A program that needs its own default group must create it before `parallelize`.

## Test

`test_models_follow_each_other_under_torchrun` in `tests/pytorch/test_python_torch_launchers.py`.
