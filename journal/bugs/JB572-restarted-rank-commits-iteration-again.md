# JB572: a restarted process commits iterations again if its peers are lost

## Found by

A test of the earlier fixes on real processes.

## Symptom

With `allow_lost_ranks=True`, a process that restarted while its peer's machine was dead committed iteration 0 a second time.

## Cause

Without a live peer it started a new job, and a new job could begin at any index.

## Fix

Until a new job has committed an iteration, one that begins without some ranks is bound by the index of the group's previous job. All ranks together can still restart from an older checkpoint.
The entry step now carries the number of ranks that it needs, so a launch that only waits for a late rank is not told to skip.

## Cost

After a crash, a restart from an older checkpoint with `allow_lost_ranks=True` and a missing rank needs a new launch id.

## Test

`test_only_all_ranks_together_repeat_the_iterations_of_a_lost_peer` in `tests/client/test_python_iterations.py`.
