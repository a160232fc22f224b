# CN416: With `pytorch_model.bin`, each engine keeps all experts

## Found by

A check of the plug-in's assumptions about vLLM, with a real engine.

## Symptom

An engine had 1,017 MiB of anonymous memory, against 247 MiB with safetensors.

## Cause

The layers keep the loaded tensors as views of mapped files, but vLLM calls `torch.load` without `mmap`.

## Fix

The loader makes `mmap` the default while it runs. The start checks each tensor's address in the process's mappings, and fails if over a quarter of a layer's bytes are copies.

## Cost

A file from before PyTorch 1.6, and a model whose loader copies the experts, are rejected.

## Test

`bin_checkpoint` and `copied_experts` in `tests/vllm_plugin/test_vllm_in_process.py`.
