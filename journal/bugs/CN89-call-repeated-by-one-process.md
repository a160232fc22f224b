# CN89: a process that repeats a call of the model alone is one pass ahead (partly open)

## Found by

Testing of the fix of CN63, of which it is a regression.

## Symptom

One process raised before the first MoE layer, as for an invalid token, and called the model again, as `docs/transformers.md` requires. The others' pass raised `MISMATCH`.
If they skipped its batch, the iterations shifted with no further error. With a collective between retries, each timed out.

## Cause

The empty step that stands for the omitted dispatch failed the others' pass.

## Fix

The others repeat a first dispatch that has met an empty step, also directly after a `JOIN`.
An empty step that has itself waited for a late process raises its `TIMEOUT`, since that process sees it too.

## What remains

If the process repeats its call only after the others' pass has timed out, it sees no failure, and the iterations shift if they skip that batch. Before CN63's fix, its call failed too.
It makes the same calls as one that has skipped the batch and waited in a collective, so only one of the two can pair correctly. Without the empty step, each later pass of that program times out.

## Cost

One failed step for each such exception. Skipping the batch without a collective shifts the iterations again (CN63).

## Test

In `tests/test_python_torch_pass_pairing.py`: `test_process_that_repeats_a_call_alone_shifts_no_iteration`, `test_process_repeats_a_call_alone_in_the_first_pass_after_a_join`,
and `test_late_process_fails_the_pass_that_one_process_has_repeated`, with an expected failure for what remains.
