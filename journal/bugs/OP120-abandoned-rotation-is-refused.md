# OP120: two live hosts cannot abandon a rotation

## Found by

Independent testing of the fix of OP117.

## Symptom

After an earlier rotation, two hosts timed out in the first stage of the next. `rotate` back to the installed credentials refused on both, and asked for `down`. It works in version 0.3.0.

## Cause

OP102's check took the earlier rotation's barrier, and the other host's record of the abandoned one, for a missed rotation.

## Fix

A host's own record shows that it abandons a rotation. The check then covers only the hosts that took part in that rotation and no longer accept the target credentials.

## Cost

One more read of etcd.

## Test

`test_two_live_hosts_can_abandon_a_rotation` in `tests/operations/test_missed_rotations.py`.
