# CN110: an adapter on the experts is ignored if it has the name of a merged one

## Found by

Independent testing of the connectors.

## Symptom

After `merge_and_unload` and `parallelize`, a new adapter on the experts' tensors raised nothing, and had no effect.

## Cause

CN40's check exempted the adapters from before `parallelize` by name, and PEFT names each one `default`.

## Fix

The check compares the configuration objects. `parallelize` replaces those with copies, since a caller can use one object twice.

## Cost

None.

## Test

`test_adapter_with_the_name_of_a_merged_one_is_rejected` in `tests/pytorch/test_python_torch_adapters.py`.
