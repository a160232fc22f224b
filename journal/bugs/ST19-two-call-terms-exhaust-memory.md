# ST19: a hot expert's two-call terms kill its node

## Found by

Independent testing of the inputs.

## Symptom

When all ranks dispatched to one expert, its node exited with `std::bad_alloc` during `combine`.

## Cause

The host admitted each token alone, with a margin of one row, and reserved nothing for the terms that arrive after all tokens.

## Fix

It reserves a term for each slot, and a row for their sum's wait on a link, until the reply comes. The tokens that wait for the caller are in
blocks, since a single buffer needs three times its size to grow.

## Cost

A caller that returns one term for several slots needs less than is reserved.

## Test

`test_terms_of_a_hot_expert_kill_no_node`.
