# CN403: swapping weights in and back restores only the dense ones

## Found by

Independent testing of the connectors.

## Symptom

After `backup = p.data; p.data = other; p.data = backup`, or the same with `load_state_dict(assign=True)`, the experts kept the temporary values.

## Cause

The assignment copied into the expert, and all earlier views followed it. In PyTorch, they keep the replaced storage.

## Fix

An assignment gives the earlier views a copy of the replaced values. A write to such a view raises, and so does an assignment to the `data` of a view, since neither would reach the expert. `begin_training` gives earlier views the parameter's storage, so PyTorch's rules apply from then on.

Letting the earlier views raise on reads would have been shorter, but loses the caller's only copy of the original weights.

## Cost

An assignment makes one more copy of the parameter, which lives as long as an earlier view.

## Test

`test_assignment_leaves_earlier_views_unchanged` and `test_write_that_would_miss_the_parameter_raises` in `tests/pytorch/test_python_torch_expert_handles.py`.
