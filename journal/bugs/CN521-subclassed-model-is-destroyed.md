# CN521: `parallelize` accepts a subclass of a model, which then cannot run

## Found by

Independent testing of the connectors.

## Symptom

Every pass raised `AttributeError`, after the experts' weights had been removed.

## Cause

`set_experts_implementation` does nothing unless the source file of the model's class has Transformers' decorator.

## Fix

Each experts module gets its own config with the implementation's name. The [test at the start](../model-acceptance.md) runs the module without its parameters, so it fails unless that takes effect.

## Cost

None.

## Test

`test_subclass_of_a_model_has_the_plain_outputs` in `tests/pytorch/test_python_torch_model_families.py`.
