# PL43: the rebalancer takes the experts of a model whose workers are absent

## Found by

independent testing of the clients

## Symptom

All workers of one of two models were absent for seconds, while the other model's job ran with the rebalancer. After their return they lacked
experts, and their steps failed with `MODEL_MISMATCH` for good. `place --exclude-dead --apply` repaired nothing.

## Cause

PL38 made a `HostGroup` only for a model with an attached worker, so a search dropped the absent model's replicas.
A repair gave a group an expert only if that expert still had a replica on an unavailable machine of the group.

## Fix

The rebalancer also keeps the last replicas of a model without attached workers, if its machines have all experts. A repair alone would not
do, since a worker without `load_fn` cannot take an expert back. A repair gives a model with a running job every expert that it lacks.

## Cost

A field in the client protocol. The machines of a model that is stopped for good keep their experts, and show as absent workers, until
`drain` frees them or another model's worker takes one of them.

## Test

`test_rebalancer_keeps_the_experts_of_a_model_whose_workers_restart` and `test_repair_gives_a_running_model_the_experts_that_it_lacks`.
