# OP405: `status --check` passes while etcd's disks hang

## Found by

Independent testing of the guards and permissions.

## Symptom

Nothing committed, and all members were healthy. With two hung disks, the only warning named the working member.

## Cause

A member's status needs no disk. A failed read was reported only with further evidence, and was skipped if any member had an error.

## Fix

A member is healthy only once it has applied an empty write, which a quorum has to sync. `drain` and `down --if-safe` use the same proof.

## Cost

Four entries of the Raft log for each status, and up to 6 s while members are stalled.

## Test

`test_members_are_not_healthy_while_their_disks_hang` in `tests/etcd/test_etcd_health.py`.
