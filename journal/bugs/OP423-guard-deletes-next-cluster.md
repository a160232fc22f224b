# OP423: the guard of a killed `up` deletes the next cluster

## Found by

Independent testing of the operator's tools.

## Symptom

The first `up` was killed while its guard process was paused. A repeated `up` served, and the guard then deleted that cluster with its results.

## Cause

The directory's lock ended with the killed `up`, although its guard had yet to clean up.

## Fix

The guard inherits the lock, and `up` waits up to 5 s for it. If `down --remove` has deleted the lock file, the guard does nothing.

## Cost

A second `up` beside a running one is refused after 5 s, and not at once.

## Test

`test_paused_guard_spares_the_next_cluster` in `tests/operations/test_launch_guard.py`.
