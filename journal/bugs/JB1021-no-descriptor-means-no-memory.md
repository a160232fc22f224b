# JB1021: a process without a free descriptor measures no memory

## Found by

Independent testing of the clients at their limits, on real processes.

## Symptom

At its `RLIMIT_NOFILE`, a connected client failed each large step with "0 bytes available".

## Cause

A file of `/proc` that could not be opened was read as 0.

## Fix

While no descriptor is free, each measurement repeats its previous result, or else gives the host's memory. That also holds for nodes.

## Cost

A process that reaches the limit of its control group during that time is killed.

## Test

`test_client_without_a_free_descriptor_has_memory_for_its_outputs` in `tests/client/test_client_limits.py`.
