# PL402: a worker whose `update_fn` has raised counts as a host

## Found by

Independent testing of the operator's commands, on real processes.

## Symptom

`down --if-safe` stopped its other replica, and `status --check` passed while tokens were refused.

## Cause

Only the client knew that it had no model.

## Fix

The client sends a `ModelState` to each of its nodes, which treat the worker as paused.

## Cost

One message for each rank and `set_model_id`.

## Test

`test_faulty_worker_is_no_host_until_it_recovers` in `tests/client/test_worker_state.py`, and `test_faulty_worker_makes_its_other_replica_the_last_host` in `tests/operations/test_stop_checks_of_workers.py`.
