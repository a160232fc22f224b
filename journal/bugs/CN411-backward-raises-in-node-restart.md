# CN411: `backward` raises at once during a restart of its node

## Found by

A test with real processes.

## Symptom

`Unavailable` ended the training loop, although `timeout` was a minute.

## Cause

Each backward pass reads the placement, and that request does not wait for a node.

## Fix

The request is repeated until the client's timeout, as are those at the start of training.

## Cost

None.

## Test

`tests/pytorch/test_python_torch_training_faults.py`: `test_loop_outlasts_an_outage_before_the_backward_pass`.
