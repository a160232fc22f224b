# CN400: an update with `new_tensor` changes nothing

## Found by

A comparison of the connector's assumptions with PyTorch's source.

## Symptom

Within `update_experts()`, `w.mul_(w.new_tensor(0.5))` changed nothing and raised nothing.

## Cause

A handle has the meta backend, which `new` and `new_tensor` read in place of its device. An in-place operator with a meta operand writes nothing.

## Fix

Those two methods run on an empty tensor of the expert's dtype and device. A write with any meta operand raises, so an unknown factory cannot lose one either.

## Cost

None.

## Test

`test_factory_methods_return_tensors_with_values` and three statements of `WRITES` in `tests/pytorch/test_python_torch_expert_handles.py`.
