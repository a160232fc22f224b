# CN404: A rejected `reload_weights` leaves a mixture of two checkpoints

## Found by

A test of real vLLM engines against the manual.

## Symptom

The call failed, and the engine went on answering with neither checkpoint.

## Cause

Only the first tensor of an expert raised, after vLLM had overwritten dense weights.

## Fix

The worker rejects every method that is not known to leave the parameters alone, before it runs; see [vllm-worker-calls.md](../vllm-worker-calls.md). The model's `load_weights` raises at its entry.

## Cost

`apply_model` and worker extensions are rejected too.

## Test

`unknown_calls` in `tests/vllm_plugin/test_vllm_in_process.py`.
