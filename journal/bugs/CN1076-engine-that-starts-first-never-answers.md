# CN1076: a vLLM engine with another checkpoint never answers if it starts first

## Found by

A test of the fix of CN414 with real engines.

## Symptom

The later engines had all experts among themselves, so every start passed. The first one repeated its first layer forever.

## Cause

The models were compared only at the start.

## Fix

An engine that repeats a layer after a refusal or a mismatch compares them again, and ends with the same error. It counts only workers that have taken a step, which follows their own check. Otherwise a wrong engine's brief connection would end the right ones.

## Cost

One `hulmesh status` every 2 s while a layer is refused. An expert server takes one empty step at its start.

## Test

`other_model` in `tests/vllm_plugin/test_vllm_in_process.py`.
