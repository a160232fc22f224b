# JB1001: the token state of a two-call step kills its source or a relay

## Found by

A test on real processes under limits on their memory.

## Symptom

A dispatch of 131,072 tokens of hidden size 32 ended its source with 96 MiB to spare. 15 ranks with 40,000 tokens each ended a machine with 32 MiB that only relayed them.

## Cause

A two-call step has no window, and its attempts and relay entries stay until the combine. Both tables doubled without an admission.

## Fix

Each doubling is admitted. A source fails its step. A relay drops the row of a one-call step, and for a two-call step appends both sizes to its deliveries, so that a source fails the step. The batch's admission and a two-call host's include the tokens' other state.

## Cost

A token needs about 250 bytes more to be admitted.

## Test

`test_node_survives_the_token_state_of_a_two_call_step` in `tests/network/test_node_memory.py`, and `FlowControlTest.RelayWithoutMemoryOpensFewEntriesForTinyRows`.
