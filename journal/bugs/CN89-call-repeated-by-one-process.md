# CN89: a process that repeats a call of the model alone is one pass ahead

## Found by

Testing of the fix of CN63, of which it is a regression.

## Symptom

One process raised before the first MoE layer, as for an invalid token, and called the model again, as `docs/transformers.md` requires. The others' pass raised `MISMATCH`.
If they skipped its batch, the iterations shifted with no further error. With a collective between retries, each timed out.

## Cause

The empty step that stands for the omitted dispatch failed the others' pass.

## Fix

The empty step is undone, and so is the repetition of a first dispatch after a `TIMEOUT`.

## Failed attempts

The others repeated a first dispatch that had met an empty step. But a process that repeated its call after their timeout then saw no failure, and the iterations shifted.
It makes the same calls as one that has skipped the batch and waited in a collective, so only one of the two can pair correctly. The first does in version 0.3.0.

## Cost

Skipping a batch after an exception before the first MoE layer stays open (CN63).

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_pass_pairing.py`.
