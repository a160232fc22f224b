# CN64: `destroy` hides a failure after combines in reverse order

## Found by

Independent testing of the clients.

## Symptom

Both combines of two micro-batches returned, the later step then failed, and `destroy` reported nothing.

## Cause

CN14's fix kept the combine that was called last, which belonged to the earlier step.

## Fix

The buffer keeps the combine of the latest step.

## Cost

None.

## Test

`test_destroy_raises_the_failure_of_a_later_step_that_was_combined_first` in `tests/pytorch/test_python_torch_deep_ep_faults.py`.
