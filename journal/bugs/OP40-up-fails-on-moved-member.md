# OP40: `up` fails on a host whose member has moved

## Found by

Independent testing of the operator's tools.

## Symptom

At a start of all hosts, `up` reported "etcd member 1 exited" on a host that had been down during the move.

## Cause

Without a quorum, it started the members of an outdated deployment, and etcd ended the removed one.

## Fix

When a member has ended, `up` waits for the records before it reports that. It also starts a member that turns out to belong to the host.

## Cost

Without a quorum, the failure of a member with data is reported only at the timeout.

## Test

`test_host_whose_member_has_moved_returns_at_a_restart_of_all_hosts` in `tests/etcd/test_etcd_moves.py`.
