# OP120: two live hosts cannot abandon a rotation (open)

## Found by

Independent testing of the fix of OP117.

## Symptom

After an earlier rotation, two hosts timed out in the first stage of the next. `rotate` back to the installed credentials refused on both, and asked for `down`. It works in version 0.3.0.

## Cause

OP102's check takes the earlier rotation's barrier, and the other host's record of the abandoned one, for a missed rotation.

## Fix

Not attempted. OP102's fix stays, since it keeps old credentials out.

## Test

`test_two_live_hosts_can_abandon_a_rotation` in `tests/test_missed_rotations.py` is an expected failure.
