# OP34: a paused host rejoins with the old credentials after `rotate`

## Found by

Independent testing of the operator's tools.

## Symptom

A host that resumed directly after `rotate` had exited became a member again, and fetched results.

## Cause

A handshake keeps the keys of its start for up to 3 s, and the last stages of a rotation took less. An established link is not authenticated again.

## Fix

If a host is absent, the last barrier is written only after the members have stayed complete for 6 s. A host that joins meanwhile is awaited like any other.

## Cost

A rotation with an absent host takes 6 s longer.

## Test

`test_host_that_resumes_after_a_rotation_stays_out` in `tests/operations/test_missed_rotations.py`.
