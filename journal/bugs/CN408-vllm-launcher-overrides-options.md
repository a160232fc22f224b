# CN408: The launcher discards `--load-format` and a dtype in `--config`

## Found by

A test of real vLLM engines against the manual.

## Symptom

An engine served in BF16 with `dtype: float32`, and loaded real weights with `--load-format dummy`.

## Cause

The launcher added its flags without reading the caller's. The expert server did the same.

## Fix

Both parse the caller's flags with vLLM's own parser, add a default only for an option without a value, and exit if the caller has set an option that they set themselves.

## Cost

The launcher imports vLLM, which delays its start by that import.

## Test

`test_programs_override_no_option_of_the_caller` in `tests/vllm_plugin/test_vllm_rejections.py`.
