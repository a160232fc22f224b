# PL69: `local_experts` cannot be copied

## Found by

An independent retest of the fix of PL58.

## Symptom

`copy.deepcopy` and `pickle.dumps` of a layer's `local_experts` raised `TypeError`. They work in version 0.3.0.

## Cause

The module held the callback for traversals, which refers to the process's locks and open checkpoint.

## Fix

A copy omits the callback.

## Test

`test_local_experts_can_be_copied_and_pickled` in `tests/test_python_torch_moving_experts.py`.
