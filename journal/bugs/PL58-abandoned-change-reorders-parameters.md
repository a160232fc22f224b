# PL58: an abandoned placement change reorders the parameters (partly open)

## Found by

Independent testing of the fix of CN87.

## Symptom

Processes with fine-tuned experts copied weights by index into `model.parameters()` while they rejected a placement. Experts got each other's weights, with no error.

## Cause

A process sorted its experts by the prepared placement's slots before it had approved that placement.

## Fix

It keeps the current placement's order until its own approval.

## What remains

A process with unchanged experts approves, loads and sorts, although another may reject the change. Sorting only after the switch would restore PL53; see CN87's failed attempt.

## Cost

None measured.

## Test

`test_abandoned_change_never_reorders_the_parameters`, whose second case is an expected failure, in `tests/test_python_torch_moving_experts.py`.
