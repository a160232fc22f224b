# CN596: The vLLM launcher restarts no node while it drains

## Found by

A test with real processes that kills a node after SIGTERM to the launcher.

## Symptom

A running request stalled for the whole `--shutdown-timeout`, and then got HTTP 500.

## Cause

The signal ended the loop that repairs the cluster, and the draining only waited.

## Fix

The draining polls the repair, which stops after it.

## Cost

None.

## Test

`test_cluster_is_repaired_while_engines_drain` in `tests/vllm_plugin/test_vllm_faults.py`, with mock engines.
