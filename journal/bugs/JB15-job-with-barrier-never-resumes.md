# JB15: a job with a barrier between its passes never resumes

## Found by

Independent testing of the connectors.

## Symptom

Once a rank had seen a failure one pass later than its peer, every further pass failed.

## Cause

Its `synchronize` let the job start although it went on to the barrier and made no call. The peer's call then timed out, which was the next
pass's failure.

## Fix

A skipping rank counts for the start only once its caller has made a call. `synchronize` drops calls that have timed out before the start,
so that it does not wait for a peer in the barrier. The peers never see those attempts, so the next step fails with `JOIN` for all. A
rejected or cancelled call keeps its position.

## Failed attempts

Two designs were rejected. If `synchronize` acts on a failure beyond its own calls, it repeats a finished pass or hides a peer's rejection.
If it drops calls silently, ranks that go on to the next batch after each failure pair different batches.

## Cost

The first call after a failure waits for all ranks. If that wait expires, it raises `OutcomeUnknown`, and one more step fails.

## Test

`test_job_with_a_barrier_resumes_after_a_rank_sees_a_failure_one_pass_late` in `tests/client/test_python_restarts.py`, and `SkippingSessionTest`.
