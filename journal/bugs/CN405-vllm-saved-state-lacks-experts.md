# CN405: `save_sharded_state` writes no expert

## Found by

A test of real vLLM engines against the manual.

## Symptom

The call succeeded. The weight checker likewise reported digests of zero bytes.

## Cause

The replaced layers have empty parameters, and nothing rejected reading them.

## Fix

The worker rejects every method that is not known to leave the parameters alone, before it runs; see [vllm-worker-calls.md](../vllm-worker-calls.md). `state_dict` raises too.

## Cost

None.

## Test

`unknown_calls` in `tests/vllm_plugin/test_vllm_in_process.py`.
