# JB95: a rank with an old model never learns the index of its job

## Found by

An independent history check on real processes: eight ranks that serve the experts, call `set_model_id` every third iteration, and pass `allow_lost_ranks=True`.

## Symptom

A rank was killed, and restarted from a checkpoint just before its peers changed their model. Each entry step then failed with `MODEL_MISMATCH`, 469 times in 50 s.
`next_index` stayed the rank's own index, so it could not know which state to load, and no rank made progress.

## Cause

Only `MISMATCH` carries the highest index. After a failure, the job starts without comparing the labels if the ranks still wait for their call index. The node of a client with
another model id then failed the entry step before it began, so the labels were never compared.

## Fix

A step whose label is above 2^63 only compares labels. A rank without tokens in it skips the check of its model id, and so does the start of a job whose own clients name models.
No term is affected: each request still names its step's model, and the first other step fails with `MODEL_MISMATCH`.

| Rejected | Reason |
|---|---|
| Skip the check for each rank without tokens | A worker with a wrong model would go unnoticed as long as replicas serve in its place |
| Put the label into `MODEL_MISMATCH` | The node that fails the step knows only its own label |

## Test

`test_rank_with_an_old_model_learns_the_index_of_its_job` in `tests/client/test_python_iterations.py`.
