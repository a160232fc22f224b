# CN89: a process that repeats a call of the model alone is one pass ahead (open)

## Found by

Testing of the fix of CN63, of which it is a regression.

## Symptom

One process raises before the first MoE layer, as for an invalid token, and calls the model again within the same iteration. The others' pass raises `MISMATCH`.
If they skip its batch, the iterations shift with no further error. With a collective between retries, each times out. If they repeat the pass at once, training continues.

## Cause

Such an exception now fails the pass on all processes, as one in a later layer does.

## Fix

None. Whether the process repeats its call or skips to its next batch, it makes the same calls, so only one of the two can pair correctly.
CN63's fix stays, since a handler for lack of memory cannot know whether its exception preceded the first MoE layer.

## Cost

All processes must repeat or skip the batch, as `docs/transformers.md` says.

## Test

`test_process_that_repeats_a_call_alone_shifts_no_iteration` in `tests/test_python_torch_pass_pairing.py`, an expected failure.
