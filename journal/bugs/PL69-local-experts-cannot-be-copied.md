# PL69: `local_experts` cannot be copied

## Found by

An independent retest of the fix of PL58.

## Symptom

`copy.deepcopy` and `pickle.dumps` of a layer's `local_experts` raised `TypeError`. They work in version 0.3.0. A later retest found that `parameters()` of its `_replicate_for_data_parallel()` copy raised `AttributeError`.

## Cause

The module held the callback for traversals, which refers to the process's locks and open checkpoint. PyTorch gives a data-parallel copy a plain dictionary of parameters, which has no `traversal_count`.

## Fix

Each kind of copy gets a dictionary of the original's type, without the callback.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_expert_handles.py`.
