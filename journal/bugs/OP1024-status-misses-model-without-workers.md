# OP1024: `status --check` passes while a job's model has no worker

## Found by

Independent testing on real processes.

## Symptom

All workers changed to another `model_id`. Each step of a job with the old one failed with `MODEL_MISMATCH`, and `status` had no problem.

## Cause

`HasJobWithoutWorkers` knew a model only while some machine's worker record still named it.

## Fix

It also counts a model that a live client of the job still names. A job whose clients have changed their model with the workers is not reported.

## Test

`test_status_reports_a_job_whose_workers_have_all_changed_their_model` in `tests/client/test_non_durable_jobs.py`.
