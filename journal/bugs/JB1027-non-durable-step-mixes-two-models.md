# JB1027: one non-durable step returns two models' outputs on two ranks

## Found by

Review of the code, and independent testing on real processes.

## Symptom

A client without a `model_id` cancelled a call during a rolling `set_model_id`, and one of its nodes paused for 0.12 s. A later step had the old model on one rank and the new one on the other, in 12 of 16 attempts.

## Cause

A node runs a call under the job's present start. After the cancellation, that call outlived an earlier one's `MODEL_MISMATCH`, and the next call restarted the job before the paused node had begun it.

## Fix

Only the client's own calls restart such a job. It now sends none that needs a later start while a call of the earlier one is undecided, and all ranks of a call get the same minimum start.

Comparing the ranks' starts at the end of a call would fail the step, but only after its early outputs had mixed the models.

## Cost

The first call after a change of the model waits for the earlier ones, which are decided before it anyway.

## Test

`ClientSessionTest.RestartsNoNonDurableJobWhileACallOfTheEarlierStartIsUndecided`.
