# CN402: `parallelize` omits the norm after each expert

## Found by

A comparison of all model types of Transformers 5.27 with their plain outputs.

## Symptom

Ergo and Muse Spark were accepted, and their outputs differed by 50% and 78% without an error.

## Cause

The connector repeats Transformers' experts function from the flags that it knows, and accepted whatever else a module had. CI ran only Transformers 5.17, which lacks the new flag.

## Fix

`parallelize` [tests the function and lists the tensors](../model-acceptance.md) before it changes the model. CI also runs the model families with the Transformers of vLLM's environment.

## Cost

Those two families are rejected, as are experts whose activation has parameters or buffers.

## Test

`test_family_with_a_norm_after_each_expert_is_rejected` and `test_unknown_experts_are_rejected` in `tests/pytorch/test_python_torch_model_families.py`.
