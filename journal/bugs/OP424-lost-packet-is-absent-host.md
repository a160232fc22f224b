# OP424: one lost packet lets a spare replace a running host

## Found by

Independent testing under packet loss.

## Symptom

At 10% loss, a spare replaced a live host, and `recover` started beside live members.

## Cause

The probe dialed each port once, for 1 s, and took silence for absence.

## Fix

A silent port is dialed every 0.2 s. The verdicts that a predecessor or a member is gone take 5 s, so 25 dials. A host that is cut off for longer still counts as gone, and the fence then keeps it from committing.

## Cost

5 s for each check of a silent host. A refused connection needs no wait.

## Test

`test_recovery_sees_a_member_whose_first_packets_are_lost` in `tests/etcd/test_etcd_health.py`.
