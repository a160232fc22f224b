# CN412: a copy of a parallelized model, or a model with its config, fails without a cause

## Found by

A review of the bug reports of similar libraries.

## Symptom

`copy.deepcopy(model)` raised `cannot pickle '_thread.RLock'`. A plain model with the same config object raised `AttributeError`.

## Cause

The model refers to its connection, and `parallelize` wrote its implementation's name into the shared config.

## Fix

Each experts module gets a config of its own, so other models stay plain. Copying or pickling the connection raises `InvalidArgument` with the remedy.

## Cost

None.

## Test

`test_models_that_share_the_config_stay_plain_and_a_copy_names_the_remedy` in `tests/pytorch/test_python_torch_model_families.py`.
