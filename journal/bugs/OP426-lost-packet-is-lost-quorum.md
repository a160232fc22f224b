# OP426: packet loss is reported as a lost quorum

## Found by

Independent testing under packet loss.

## Symptom

At 5% loss, 3-4% of the calls of `status --check` reported no quorum while steps committed, and `drain` refused.

## Cause

Each check made one attempt with a timeout of 1 s, the time of the kernel's first repetition of a SYN.

## Fix

A check is repeated for 3 s, unless the port refuses connections or stays silent for five dials. In 240 calls at 5% loss, none then reported a lost quorum, and 2 a member as down, against 22-24% before.

## Cost

A paused member delays `status` by 3 s, and a silent host by 2 s, in place of 1 s.

## Test

`test_member_is_healthy_although_its_first_connection_gets_no_answer` in `tests/etcd/test_etcd_health.py`.
