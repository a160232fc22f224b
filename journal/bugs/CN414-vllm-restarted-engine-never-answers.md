# CN414: An engine that restarts with a replaced checkpoint never answers

## Found by

A test of real vLLM engines against the manual.

## Symptom

The launcher called it ready, and its requests never ended.

## Cause

Its `model_id` differed from the other engines', and nothing compared them at the start.

## Fix

The first engine of a launch records its `model_id`. An engine with another fails its start, before it connects, with both ids and the remedy.

## Cost

The launcher repeats that start until the files are restored or it is restarted.

## Test

`test_no_request_fails_while_another_engine_is_killed_and_restarts` in `tests/vllm_plugin/test_vllm_faults.py`.
