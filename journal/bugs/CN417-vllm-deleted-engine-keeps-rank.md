# CN417: A deleted in-process `LLM` keeps its rank

## Found by

A test of real vLLM engines against the manual.

## Symptom

The rank kept its worker, and a second, plain `LLM` raised `ClientRejected`.

## Cause

The plug-in patched the worker's class and vLLM's registry of layers for good, and never closed its client.

## Fix

Only the engine's own worker gets the methods, the layers are registered only while its model loads, and the worker's `shutdown` closes the client.

## Cost

None.

## Test

`later_engines` in `tests/vllm_plugin/test_vllm_in_process.py`.
