# PL47: `place --exclude-dead` does not repair the experts of a dead worker (open)

## Found by

Independent testing of the operator's commands.

## Symptom

A worker exited, and its machine lived. The manual's remedy for `unhosted_experts` exited with 0, and the tokens stayed refused.

## Cause

The repair counts each undrained member as a host, with or without a worker.

## Fix

None yet. Restarting the worker, or `drain` of its machine, ends the refusals.

## Failed attempts

Only machines with a worker or a two-call rank counted as hosts. Independent testing found two regressions, so that was undone. The experts of a paused process of a
parallelized model got replicas with the checkpoint's weights, which widened CN65. And a failed load for an idle model's dead worker abandoned the repair of
a running model, as in PL45. A fix needs one for CN65, and one change for each model.

## Test

`test_repair_places_the_expert_of_a_dead_worker_on_a_live_machine`, an expected failure.
