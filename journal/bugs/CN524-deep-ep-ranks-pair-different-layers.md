# CN524: After one rank's error, DeepEP ranks pair different layers

## Found by

A test with real processes that kills a rank.

## Symptom

One rank got `TokensRefused` and continued with the next layer. Every later combine succeeded with another layer's terms.

## Cause

Calls paired by the count of all dispatches, and the rank had omitted the rest of its layer: a backward pass, a dispatch with a handle, or a second micro-batch.

## Fix

Only new routes are counted. After an error that other ranks may not have had, a rank's dispatches raise until `begin_layer(index)` names its layer; the index is part of each label. A rejected call that a rank has omitted no longer fails that rank's later call. See [deep-ep-pairing.md](../deep-ep-pairing.md#continuing-after-an-error).

## Cost

A program that continues after errors must call `begin_layer`. No further step or message.

## Test

`test_rank_that_leaves_a_layer_at_its_own_error_pairs_no_other_layers` in `tests/pytorch/test_python_torch_deep_ep_faults.py`.
