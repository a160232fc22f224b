# JB12: a process of a new launch silently takes an awaited rank

## Found by

Review of the history.

## Symptom

One rank of a launch never connected. A process of the next launch took that rank, and its first step mixed the weights of both.

## Cause

Ids were compared only if both processes had one of the same launcher.
An earlier proof said that launches without an id cannot be told apart. That holds, but such a client can be refused.

## Fix

A client with peers needs a launch id, or `connect` raises. [The design](../launch-and-batch-identity.md) lists its sources.

## Cost

Programs with peers must give an id, unless torchrun or a connector does. Two launches that are given the same one still pair.

## Test

`test_client_with_peers_needs_a_launch_id` in `tests/client/test_python_launches.py`, and `test_processes_without_a_launch_id_generate_but_neither_update_nor_train` in `tests/pytorch/test_python_torch_weight_versions.py`.
