# JB68: `synchronize` raises an old `RankLost` after the pass was repeated

## Found by

Independent testing of the clients.

## Symptom

A machine restarted during a training pass. All ranks raised, got the `JOIN` and repeated the pass, which committed. Its `synchronize` then raised `RankLost`
for the old step on one rank alone, and training with a collective between attempts never resumed.

## Cause

The client kept a step that had lost all of its ranks until a `synchronize` reported it, and a pass that raises skips that call. JB2's fix covered only failed steps.

## Fix

With peers, such a step counts as reported once the caller has learned of a failure after making that call, and a later call has committed.
Until then, `synchronize` and `close` raise as before. `synchronize` still returns the lost ranks.

## Cost

None.

## Test

`test_lost_step_is_not_raised_after_the_job_has_resumed_from_a_failure` in `tests/client/test_python_restarts.py`.
