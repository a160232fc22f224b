# CN81: a deterministic expert function counts as random (open)

## Found by

Independent testing of the fix of CN75.

## Symptom

The backward pass of `exchange` raised for functions with scaled dot-product attention, `rrelu` or `torch.cond`, while another thread used the default generator.

## Cause

PyTorch tags the first two as seeded even if they draw no number, and the third rejects the detector. The generator's state then decides, which the other thread changes.

## Fix

Not attempted.

## Test

`test_unused_generator_of_an_operation_does_not_fail_backward`, an expected failure.
