# K5: workers without `model_id` serve one sum with different weights

## Found by

Review of the history.

## Symptom

Two workers have no `model_id`, and one is replaced by a process with other weights. One step failed with `OWNER_CHANGE`. Its retry, and every step of a
new job, added the old worker's term to the new one's: 17, where the two versions give 2 and 32.

## Cause

The cluster sees an expert only as a function, and took all workers without an id for one model.

## A wrong guess

This was filed as no bug, with a proof: a model whose expert 0 has the old weights and whose expert 1 has the new ones sends the same bytes, so whatever refuses the mixture refuses that model too.
The proof holds for workers that start with different weights. A replacement is visible in the log, though, and refusing it costs such a model only an id.

## Fix

A worker without an id is not admitted while a worker is attached that was there before its predecessor left. The rule is symmetric: an old worker that was absent during the replacement is rejected when it returns.
It needs no new state (`WorkerTable::FindConflictingWorkers`). [The options](../model-identity.md#workers-without-an-id) differ in when the error comes.

## Cost

A supervisor that restarts single workers must pass an id. Its error comes at the timeout of `connect`.

## What remains

Workers that start with different weights, or one that is added on a machine that never had a worker, still count as one model.

## Test

`test_rolling_upgrade_without_model_id_commits_no_step_of_two_models` and the two tests after it in `tests/client/test_python_model_identity.py`. The simulator checks the rule at each attachment.
