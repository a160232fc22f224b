# CN415: The launcher does not restart a dead node

## Found by

A test that kills a node under the launcher.

## Symptom

That node's engine hung while `/health` was 200.

## Cause

The launcher supervised only the engines.

## Fix

It runs `hulmesh up` when a node or an etcd member has ended, and prints their names.

## Cost

The launcher's cluster cannot be stopped apart from the launcher.

## Test

`test_no_request_fails_while_the_launcher_restarts_a_process` in `tests/vllm_plugin/test_vllm_faults.py`.
