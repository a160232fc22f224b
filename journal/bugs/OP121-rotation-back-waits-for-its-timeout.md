# OP121: a rotation back waits until its timeout

## Found by

A review of the rotation for OP120.

## Symptom

One host had begun a cluster's first rotation. `rotate` with the installed credentials on all hosts then timed out on the etcd host, with "it waits for 1 hosts".

## Cause

The hosts begin a rotation back at different stages. The etcd host waited for all to reach its own stage, and never wrote the earlier barrier that the other host needed.

## Fix

A host passes the barriers of all earlier stages before that of its own.

## Cost

Three more reads of etcd for each host.

## Test

`test_first_rotation_can_be_abandoned_before_the_etcd_host_has_begun` in `tests/operations/test_missed_rotations.py`.
