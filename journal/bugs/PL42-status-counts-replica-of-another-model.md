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

That left `--min-replicas` counting all models together: after the loss of a host, a repair gave the model one replica, since the other model's made up the count.
`RedundancyRule` now has one requirement for each host group and one for all machines, and treats them alike. So repairs, searches, drains and the intermediate steps
of a change keep the count for each model, and for each two-call job, as the status counts them. The special case for a group's last host is gone.

## Cost

A field in the client protocol. Two models need twice the slots, and a repair exceeds `--rebalance-slots` for them if no replica is redundant.
`place --placement` still installs its rows as given, and checks `--min-replicas` only over all machines.

## Test

`test_replica_of_another_model_does_not_make_a_host_safe_to_stop` and `test_place_replaces_a_dead_worker_within_its_model`.
For `--min-replicas`: `RedundancyRuleTest.CountsTheDomainsOfEachGroupSeparately`, and the three tests `test_*_min_replicas_for_each_model` in `tests/placement/test_placement_host_groups.py`.
