# PL47: `place --exclude-dead` does not repair the experts of a dead worker

## Found by

Independent testing of the operator's commands.

## Symptom

A worker exited, and its machine lived. The manual's remedy for `unhosted_experts` exited with 0, and the tokens stayed refused.

## Cause

The repair counted each undrained member as a host, with or without a worker.

## Fix

After the change for dead machines, the command makes one change for each model or two-call job with an absent worker or rank. That machine keeps its experts.
The command exits with 1 if one of these changes fails, or if no worker can take an expert.

## Failed attempts

A single change, in which only machines with a worker or a two-call rank counted as hosts. Independent testing found two regressions, so that was undone. The changed experts of a paused process of a
parallelized model got replicas with the checkpoint's weights, which CN65's fix now prevents. And a failed load for an idle model's dead worker abandoned the repair of
a running model, as in PL45.

## Cost

A field in the client protocol. The experts of a worker that is only paused, or still loading, get replicas too, unless it is a process of a parallelized model (PL56).

## Test

`test_repair_places_the_expert_of_a_dead_worker_on_a_live_machine` and the three tests after it in `tests/placement/test_placement_host_groups.py`.
