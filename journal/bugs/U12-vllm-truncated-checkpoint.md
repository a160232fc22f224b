# U12: A truncated checkpoint ends an engine at the next placement change

## Found by

Review of the code.

## Symptom

The engine's process ended.

## Cause

Copying a mapped page beyond the end of its file raises SIGBUS.

## Fix

Experts are copied through `/proc/self/mem`, which reports an error in place of the signal. The placement change fails, and the engine goes on.

## Cost

The kernel copies page by page; the effect on a placement change was not measured.

## Test

`test_changed_checkpoint_is_not_loaded` in `tests/vllm_plugin/test_vllm_faults.py`, and `truncated_checkpoint` in `tests/vllm_plugin/test_vllm_in_process.py`.
