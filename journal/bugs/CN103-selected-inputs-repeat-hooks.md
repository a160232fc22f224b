# CN103: `backward(inputs=...)` runs a post-accumulate hook once for each call

## Found by

Independent testing of the fix of CN98, which caused it.

## Symptom

Two calls used one expert, and another selected parameter had a tensor hook. A hook that halves `grad` gave 0.75 instead of 1.

## Cause

One tensor hook made each call accumulate all selected parameters in a nested pass.

## Fix

A selective pass returns the gradients if all selected parameters are inputs of the call.

## Cost

None.

## Test

`test_hooks_of_selected_inputs_run_once_for_two_calls` in `tests/pytorch/test_python_torch_accumulator_hooks.py`.
