# PL9: ranks with different model ids commit a mixed two-call sum

## Found by

independent testing of the clients

## Symptom

Ranks with `model_id` v1 and v2 got `MODEL_MISMATCH` from `exchange`, but `combine` acknowledged a sum of both models.

## Cause

The comparison with the job's model was skipped for two-call steps, since they need no worker.

## Fix

A node applies it to a two-call step too, if its client has a model id. The root still does not look at the workers for such a step, since
unrelated ones would fail it.

## Cost

None.

## Test

`test_two_call_step_commits_only_if_its_ranks_have_one_model`.
