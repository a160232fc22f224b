# CN95: a job with a collective never resumes if it restarts without `synchronize` (open)

## Found by

Independent testing of the clients.

## Symptom

One rank was late in a pipelined pass. With a collective between the attempts, each later one failed on all ranks.

## Cause

An `exchange` has early outputs without its peers' calls, so the other rank had used more indexes. The late rank's next call fails at once with one of those, and it waits in the collective. The other's call then times out, which fails the late rank's next attempt.

## Fix

None; no design was built. The rank's calls are those of one that is late in each pass, and a repetition of such a call has shifted the iterations (CN67).
An automatic `synchronize` would break callers that continue with the same sequence of calls.

## Cost

Such a job must call `synchronize` after each failure.

## Test

`test_job_with_a_barrier_resumes_without_synchronize_after_a_late_rank` in `tests/test_python_restarts.py`, an expected failure.
