# CN77: `functional_call` ignores the original experts' tensors

## Found by

Independent testing of the connectors.

## Symptom

`torch.func.functional_call` of a parallelized model with the original experts' keys gave logits that were off by 116%, with no error.

## Cause

It sets the tensors as attributes, which nothing reads, and runs no hook of `load_state_dict`, where CN40's check is.

## Fix

A layer raises `InvalidArgument` if its module has an attribute with the name of a removed parameter. This covers a plain assignment too. No document promised either use. The keys of the parallelized model still work.

## Cost

One attribute lookup per removed parameter in each layer.

## Test

`test_functional_call_with_the_original_experts_raises` in `tests/pytorch/test_python_torch_expert_parameters.py`.
