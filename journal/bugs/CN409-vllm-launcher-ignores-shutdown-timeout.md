# CN409: The launcher ignores `--shutdown-timeout`

## Found by

A test of real vLLM engines against the manual.

## Symptom

SIGTERM ended running requests with status 500.

## Cause

The launcher signalled each engine's whole process group, so the worker exited, and it killed them after 10 s.

## Fix

With that flag it signals only the API servers, and waits. An engine that has drained still serves its experts until all have, which they learn from a shared file lock.

## Cost

None.

## Test

`test_running_request_finishes_after_sigterm_for_the_launcher` in `tests/vllm_plugin/test_vllm_faults.py`.
