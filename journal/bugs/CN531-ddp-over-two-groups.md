# CN531: `DistributedDataParallel` over two groups trains two sets of experts

## Found by

A test with real processes.

## Symptom

Two groups of `parallelize` under one wrapper had different logits after one step.

## Cause

Each group has a copy of every expert, which the wrapper ignores. Nothing compared the two groups.

## Fix

A pass that trains experts raises unless the wrapper's ranks are the model's.

## Cost

None.

## Test

`tests/pytorch/test_python_torch_gradient_scale.py`: `test_wrappers_raise_where_the_processes_would_diverge`.
