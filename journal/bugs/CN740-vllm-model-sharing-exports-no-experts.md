# CN740: `--model-share-config` is accepted, and would export a model without experts

## Found by

Review of vLLM's options. It was not run between two engines.

## Symptom

By vLLM's code, the worker exports its parameters to peers after loading, and those of the experts are empty.

## Cause

The start rejected a list of known options.

## Fix

Each optional section of vLLM's configuration is rejected unless it is known to be harmless.

## Cost

None.

## Test

`test_unsupported_option_is_named` in `tests/vllm_plugin/test_vllm_rejections.py`.
