# OP36: an interrupted `rotate` leaves its etcd member stopped

## Found by

Independent testing of the operator's tools.

## Symptom

If it was killed between the stop and the start of the member, the repeated command timed out on all hosts.

## Cause

The repetition skipped a member that did not run, like one that the operator has stopped.

## Fix

A marker file spans the restart, and a repetition that finds it starts the member.

## Cost

None.

## Test

`test_repeated_rotation_starts_the_member_that_it_had_stopped` in `tests/operations/test_missed_rotations.py`.
