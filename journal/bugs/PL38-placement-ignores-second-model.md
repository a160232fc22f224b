# PL38: a computed placement takes a model's last replica

## Found by

independent testing of the clients

## Symptom

Two jobs ran with different `model_id`s, each with a replica of every expert. After `drain`, which reported safe, or after a change of the
rebalancer, their steps failed with `MODEL_MISMATCH` for good. The same happened to a model whose job had not yet taken its first step.

## Cause

The planners and the root needed only one host among the workers of all running models together. Also, the rebalancer repaired only
after a committed step, and a token whose expert only another model has fails its step.

## Fix

The workers of each model are a `HostGroup`, if a job runs with it or they have all experts. `RedundancyRule` keeps an expert's last host
in each group, a repair replaces a lost host within its group, and a search from scratch runs once for each model. The root abandons a computed
change that would leave a group without an expert. A step that fails with `MODEL_MISMATCH` starts a repair.

## Cost

A field in the client protocol. Connected workers of an unused model keep one replica of each expert, also above `--rebalance-slots`.
If they cannot load experts, `drain` takes all of them or none. The searches still assume that all replicas share an expert's load.

## Test

`tests/placement/test_placement_host_groups.py` and `AbandonsComputedChangeThatTakesTheLastReplicaOfOneModel`.
