# CN414: An engine that restarts with a replaced checkpoint never answers

## Found by

A test of real vLLM engines against the manual.

## Symptom

The launcher called it ready, and its requests never ended.

## Cause

Its `model_id` differed from the other engines', and nothing compared them at the start.

## Fix

The first engine of a launch records its `model_id`. An engine with another fails its start, before it connects, with both ids and the remedy.

## What remains

Under another supervisor, such an engine still waits for the experts of its model. Engines start in any order, and several models may share a cluster, so it cannot know that none will come.

## Cost

The launcher repeats that start until the files are restored or it is restarted.

## Test

`test_no_request_fails_while_another_engine_is_killed_and_restarts` in `tests/vllm_plugin/test_vllm_faults.py`.

`test_engine_whose_peer_has_another_checkpoint_fails_its_request` in `tests/vllm_plugin/test_vllm_existing_cluster.py` is an expected failure for what remains. Only `--runxfail` runs it.
