# CN24: a process restarted from the base checkpoint serves beside fine-tuned ones

## Found by

Review of the history.

## Symptom

A restarted process had the same default `model_id` as its trained peers, so sums mixed both versions.

## Cause

Training changed the weights and not the id.

## Fix

In its first backward pass with trainable experts, a process connects an idle client with a derived id. The status shows each job's id, and `parallelize` raises while such a client is connected. Reconnecting the worker under a new id would have left a gap in serving, and failed the peers' steps in place of the new process's start.

## Cost

One more job for each process. An explicit `model_id` is taken at its word.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_pass_pairing.py`.
