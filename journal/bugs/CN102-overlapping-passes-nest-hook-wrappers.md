# CN102: overlapping backward passes nest the wrappers of a hook

## Found by

Independent testing of the fix of CN98, which caused it.

## Symptom

Two threads' backward passes overlapped on a parameter with a hook. Iteration 491 raised `RecursionError`.

## Cause

A pass removed its wrapper only if that was the outermost.

## Fix

It removes its wrapper from any position in the chain.

## Cost

None.

## Test

`test_overlapping_passes_of_two_threads_restore_a_hook` in `tests/pytorch/test_python_torch_accumulator_hooks.py`.
