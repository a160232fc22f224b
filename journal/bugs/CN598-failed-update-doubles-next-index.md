# CN598: A failed update reports twice its index

## Found by

A test with real processes, one of which raises within `update_experts`.

## Symptom

After `update_experts(100)` had failed, `next_index` was 200, and the message named iteration 200.

## Cause

An update is the iteration with twice its index. Only errors of the entry were converted, and not their `args`.

## Fix

`_UpdateIteration` owns the conversion, and creates every `IterationFailed` of an update with the caller's index.

## Cost

None.

## Test

`test_update_that_fails_after_its_entry_reports_its_own_index` in `tests/pytorch/test_python_torch_weight_versions.py`.
