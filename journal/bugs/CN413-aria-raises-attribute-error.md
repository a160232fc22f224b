# CN413: `parallelize` raises `AttributeError` for Aria

## Found by

A comparison of all model types of Transformers 5.27 with their plain outputs.

## Symptom

`AttributeError` for `num_experts_per_tok`.

## Cause

The experts interface requires no name for the top-k, and Aria's is `moe_topk`.

## Fix

That name is read too. Without any known name, or with layers that differ in their expert count, top-k or hidden size, `parallelize` raises `InvalidArgument` before it changes the model.

## Cost

None.

## Test

`test_family_has_the_plain_outputs[aria_text]` in `tests/pytorch/test_python_torch_model_families.py`, with Transformers 5.27.
