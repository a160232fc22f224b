# JB56: a placement is installed after `apply_placement` has raised `InvalidArgument`

## Found by

Independent testing of the clients.

## Symptom

Another thread closed the client while the workers loaded. The call raised an error that means "never installed", and the cluster then switched.

## Cause

Only `Unavailable` became `OutcomeUnknown` once the request had been sent.

## Fix

Every error before the cluster's reply does.

## Cost

None.

## Test

`test_close_during_a_load_leaves_the_outcome_of_the_placement_unknown` in `tests/placement/test_python_placement.py`.
