# CN14: `destroy` hides the failure of the last step

## Found by

Review of the history.

## Symptom

The last `combine` returned, its step then failed, and `destroy` reported nothing.

## Cause

It suppressed every failure, so that a dispatch without a combine would not raise.

## Fix

The buffer keeps the step of its latest returned combine until a call raises a failure. `destroy` waits for that step and raises its failure, after cleaning up.

## Cost

The buffer holds the outputs of one step.

## Test

`test_destroy_raises_the_failure_of_the_last_combine` in `tests/pytorch/test_python_torch_deep_ep_faults.py`.
