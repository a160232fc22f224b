# CN141: a process's update pairs with another update of the others

## Found by

A loop of updates with one late process, and later one that omits an update.

## Symptom

One version had experts of two updates, with no error.

## Cause

At first every update had the index 0. Then the default index counted the process's calls, which covers a late process but not one that omits a call.

## Fix

Several processes must pass an index, which must exceed the latest published one. A restarted process no longer takes over the others' count. Only a load by `Trainer`, which omits none, is still counted.

## Cost

`load_state_dict` with experts needs an enclosing `update_experts(index)` while several processes serve.

## Test

`test_update_of_several_processes_needs_an_index` and `test_process_that_omits_an_update_pairs_with_no_earlier_one` in `tests/pytorch/test_python_torch_weight_versions.py`.
