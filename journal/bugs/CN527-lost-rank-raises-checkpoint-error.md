# CN527: with gradient checkpointing, a lost rank raises `CheckpointError`

## Found by

A training run with random faults.

## Symptom

The healthy processes raised an exception that the manual's loop does not catch.

## Cause

The recomputed dispatch lacks the lost rank's tokens. PyTorch compares the shapes before the backward steps notice the loss.

## Fix

After a `CheckpointError`, any iteration waits for its steps, and raises `IterationFailed` if one has lost a rank.

## Cost

None.

## Test

`tests/pytorch/test_python_torch_training_faults.py`: `test_rank_that_is_lost_before_a_recomputation_fails_the_iteration`.
