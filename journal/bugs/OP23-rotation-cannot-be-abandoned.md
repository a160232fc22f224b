# OP23: a host cannot leave a rotation to outdated credentials

## Found by

Independent testing of the operator's tools.

## Symptom

After one `rotate` with credentials that the cluster did not have, no `rotate` on that host could finish.

## Cause

The first stage needs no etcd, and each way out of it needed etcd to accept one of the two installed sets.

## Fix

`rotate` deletes the alternate set if etcd accepts the target and its barrier has the target's fingerprint. The cluster then rotated without this host, so nobody takes part in the other rotation. Without an answer, nothing is deleted.

## Cost

None.

## Test

`tests/operations/test_missed_rotations.py`.
