# JB81: a timeout names distant machines, not the late rank (open)

## Found by

Independent testing of the core at long round trips.

## Symptom

On a ring of 8 hosts with a round trip of 280 ms, a step whose rank 2 had not submitted failed with `timeout: machines [2, 4, 6] do not answer`. The outcome and its reason are right.

## Cause

The root asks all members for their progress in the last tenth of the call's timeout, and for at most 1 s. The answers of distant machines take longer.

## Fix

None; the bug is open.

## Failed attempts

None was built. An earlier inquiry fails steps that would finish within their timeout. A longer one ends after the client's deadline, so the caller gets `OutcomeUnknown` instead of a definite failure.
The answers to the periodic inquiry on a slow call arrive in time, but are up to 3 s old, and can name a rank that has submitted since.

## Cost

None.

## Test

`test_timeout_names_a_distant_late_rank` in `tests/client/test_timeout_diagnosis.py`, an expected failure.
