# K5: workers without `model_id` serve one sum with different weights

This is no bug.

## Found by

Review of the history. An independent review checked the argument.

## Symptom

Two workers have no `model_id`, and one is replaced by a process with other weights. One step fails with `OWNER_CHANGE`. Its retry, and every step of a
new job, adds the old worker's term to the new one's: 17, where the two versions give 2 and 32.

## Cause

The cluster sees an expert only as a function. The sum equals the reference for the functions that the connected workers have.

## Proof that no fix exists

Take a model whose expert 0 has the old weights and whose expert 1 has the new ones. Its workers send the same bytes as those of the mixed
cluster, and 17 is its right result. So whatever refuses the mixture also refuses that model.

- Failing until all workers are replaced would break the promise that a dead worker can be replaced at once, at the cost of one step.
- Comparing replicas needs replicas and deterministic experts. Neither is required.
- Requiring `model_id` would reject programs that follow the manual, and a constant would satisfy it.

The one fact that the cluster has, the change of owner, fails a step with a message that names `model_id`. With ids, every step of the same history
fails with `MODEL_MISMATCH`. `parallelize` derives an id from the weights.

## Cost

A rolling upgrade needs `model_id`, which the manual says.

## Test

`test_workers_without_model_id_give_the_sum_of_their_functions` in `tests/client/test_python_model_identity.py`; `test_owner_change_fails_one_step_of_each_affected_job`
and `test_workers_with_different_model_ids_never_serve_one_step` in `tests/client/test_python_workers.py`.
The expected failure `test_rolling_upgrade_without_model_id_commits_no_step_of_two_models` in `tests/client/test_python_model_identity.py` shows this limit.
