# PL42: the status counts a replica of another model

## Found by

review of the fix for PL38

## Symptom

With two running models, the death of one model's last host of an expert failed that job's steps, but `unhosted_experts` stayed empty.
`down --if-safe` would stop such a host.

## Cause

Both took all workers as one set of hosts.

## Fix

The status has the available workers of each model that runs with all experts, and each such set counts by itself.
`--min-replicas` still counts the replicas of all models together.

## Cost

A field in the client protocol.

## Test

`test_replica_of_another_model_does_not_make_a_host_safe_to_stop` and `test_place_replaces_a_dead_worker_within_its_model`.
The expected failure `test_repair_restores_min_replicas_for_each_model` in `tests/placement/test_placement_host_groups.py` shows what remains.
