# JB403: `synchronize` within an iteration hides a lost rank

## Found by

A test of the client with a restarting machine.

## Symptom

An iteration committed with `allow_lost_ranks=False`, although one of its steps had lost a rank.

## Cause

The scope read the losses from its own `synchronize`, which reports each only once.

## Fix

The client collects the lost ranks since the latest entry step separately (`Client::GetIterationProgress`).

## Cost

None.

## Test

`test_iteration_knows_the_ranks_that_its_steps_have_lost` in `tests/client/test_python_iterations.py`.
