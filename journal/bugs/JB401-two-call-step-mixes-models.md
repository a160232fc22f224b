# JB401: a two-call step adds terms of a model with an id and one without

## Found by

Review of the design, and a test with real processes.

## Symptom

Ranks with `model_id="v1"` and with none committed 17, where their models give 2 and 32. So did trainable clients.

## Cause

A client that is no worker and has no id accepts any model. That is right for one that only sends tokens, but a dispatch also supplies terms.

## Fix

With peers, a dispatch without a `model_id` raises and rejects the step, so the peers do not wait.

## Cost

Such programs must pass an id. DeepEP passes the name of its job.

## Test

`test_dispatch_with_peers_needs_a_model_id` in `tests/client/test_python_model_identity.py`.
