# CN1161: the default `model_id` omits constants of the activation

## Found by

Review of the code, and then a test with real nodes.

## Symptom

Two models whose activations differed in a value from `config`, a dictionary, a private attribute or a closure had one id, so they could serve one step.

## Cause

The id listed the public attributes, and described a dictionary or a function only by its name.

## Fix

The id also hashes the PyTorch calls of one run of the activation, with their constant operands. That covers any place from which a value is read.

Hashing the outputs of that run was rejected unbuilt. Some stock activations compute in float32, whose last bit depends on the processor, so equal models could get different ids.

## Cost

One call of each layer's activation at the start. A constant on a branch that the run does not take, or inside a kernel that bypasses PyTorch, counts only if it is a public attribute.

## Test

`test_model_id_includes_each_value_that_the_activation_reads` in `tests/pytorch/test_python_torch_model_families.py`.
