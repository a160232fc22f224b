# CN414: An engine that restarts with a replaced checkpoint never answers

## Found by

A test of real vLLM engines against the manual.

## Symptom

The launcher called it ready, and its requests never ended.

## Cause

Its `model_id` differed from the other engines', and nothing compared them at the start.

## Fix

The first engine of a launch records its `model_id`. An engine with another fails its start, before it connects, with both ids and the remedy.

Under another supervisor, engines start in any order and several models may share a cluster, so an absent expert proves nothing. But a machine has one worker. So an engine or an expert server fails its start if all machines of an expert serve other models.
It checks after it has connected, so one of two concurrent starts sees the other. [CN1076](CN1076-engine-that-starts-first-never-answers.md) covers an engine that starts before the others.

## Cost

The supervisor repeats that start until the files are restored or the other engines have stopped. A start reads the status once, and skips the check if it gets none.

## Test

`test_no_request_fails_while_another_engine_is_killed_and_restarts` in `tests/vllm_plugin/test_vllm_faults.py`, `other_model` in `tests/vllm_plugin/test_vllm_in_process.py`, and `test_only_another_model_on_all_hosts_of_an_expert_excludes_a_model` in `tests/client/test_python_model_identity.py`.
