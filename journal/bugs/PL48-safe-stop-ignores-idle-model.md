# PL48: `down --if-safe` stops the last host of a model between its jobs

## Found by

Independent testing of the operator's commands.

## Symptom

With two models, the command stopped the only host of one that had all experts, but no started job. Its next step failed.

## Cause

PL42 listed only models with a running job, whereas `drain` and `place` also protect one with which a job can start.

## Fix

The status lists the same models as they do, if they have all experts.

## Cost

`unhosted_experts` also names the experts of an idle model that has lost some of its workers, as it does with a single model.

## Test

`test_replica_of_another_model_does_not_make_a_host_safe_to_stop[False]`.
