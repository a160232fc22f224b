# CN410: The readiness probe fails or crashes an engine

## Found by

A test of real vLLM engines against the manual.

## Symptom

`/health_generate` gave 503 on an idle engine, and SIGSEGV on one that served a peer.

## Cause

The list of methods that take the kernel lock lacked `probe_forward`.

## Fix

Every accepted method of the worker takes the lock, and any other is rejected; see [vllm-worker-calls.md](../vllm-worker-calls.md).

## Cost

A query waits for a running batch of experts.

## Test

`test_idle_engine_answers_probes_while_it_serves_experts` in `tests/vllm_plugin/test_vllm_faults.py`.
