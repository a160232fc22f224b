# CN526: a failed load of the placement in use is never repeated

## Found by

Independent testing of the connectors, on real processes.

## Symptom

A node returned during `update_experts()`, which rejected its load. The process then served nothing.

## Cause

Only a change of the placement or a new attachment repeated a load.

## Fix

The node repeats it after 1 s, doubling up to a minute. No token waits for such an attempt.

## Cost

A `load_fn` that always fails is called once a minute.

## Test

`test_failed_load_of_the_placement_in_use_is_repeated` in `tests/client/test_worker_state.py`.
