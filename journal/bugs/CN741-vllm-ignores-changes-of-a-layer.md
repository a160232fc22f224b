# CN741: A model's later changes to an expert layer are ignored

## Found by

Review of the plug-in's claim to run vLLM's own expert code. The test plants such a change; no accepted model that makes one is known.

## Symptom

An attribute, buffer, hook or setting that a model gives the layer after its construction does not reach the layers that run the experts.

## Cause

Those layers are built from the constructor's arguments and the calls of `weight_loader` alone.

## Fix

The start compares each layer with its state at construction, and rejects any difference.

## Cost

None.

## Test

`changed_layer` in `tests/vllm_plugin/test_vllm_in_process.py`.
