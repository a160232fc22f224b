# CN95: a job with a collective never resumes if it restarts without `synchronize`

## Found by

Independent testing of the clients.

## Symptom

One rank was late in a pipelined pass. With a collective between the attempts, each later one failed on all ranks.

## Cause

An `exchange` has early outputs without its peers' calls, so the other rank had used more indexes. The late rank's next call fails at once with one of those, and it waits in the collective. The other's call then times out, which fails the late rank's next attempt.

## Fix

`run_iteration` ([iterations](../iterations.md)) repeats its entry step after a failure of an earlier attempt, and that step pairs only with other entries. The argument below still holds for a job without a scope, which must call `synchronize`.

## In version 0.4.0

None. To resume, the late rank's n-th call must pair with a later one of its peer, since the collective keeps the two n-th calls from overlapping.
But a job that continues with the same sequence of calls makes the same calls, with the same outcomes, for as many timeouts as its rank stays late. Its n-th calls must pair.
So any rule that resumes the first job after some number of failures pairs different calls of the second.

Layers and labels do not tell the two apart. Both are optional, and the second job may have passed a wrong one in a call that failed anyway.

## Failed attempts

A prototype synchronized after a client's second failure. The job resumed, but in one that continues, one rank's third call committed with the other's fourth.

A failure with `JOIN` was not built. It would break a job that continues and never replaces a process, and so needs no handler for that reason.

## Cost in version 0.4.0

Such a job must call `synchronize` after each failure.

## Test

`test_pipelined_job_with_a_barrier_resumes_after_a_late_rank` in `tests/client/test_python_iterations.py`.
`test_ranks_that_continue_stay_paired_after_repeated_timeouts` in `tests/client/test_python_restarts.py` is the second job, which the prototype failed.
