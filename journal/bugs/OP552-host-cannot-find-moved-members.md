# OP552: a host that missed two moves cannot find etcd

## Found by

Independent testing of the operator's tools.

## Symptom

It was down while two members moved, and the third member's host then went down. It reported a lost quorum while the cluster served.

## Cause

A host asked only the hosts of the members that it knew.

## Fix

While etcd does not answer, the node that polls for the host probes etcd's ports on 32 further hosts in each round. `up --host-file` also probes each address that is new to the host.

## What remains

If the members have moved to deferred hosts whose addresses this host never had, it needs `up --host-file`, which the message now says. Its neighbors know them, but no message carries records outside etcd, and it may have no link to a member without them.

Taking the address from a neighbor's connection was considered, and not built. Only one end of a link dials, so a host that dials all of its links to the new hosts is never contacted.
And the handshake's digest has both addresses on purpose, to keep a replaced host out. A fix needs a further authenticated message, from the hosts of etcd's members to each absent host.

## Cost

96 connection attempts in each poll of a host while etcd is down.

## Test

`test_host_that_missed_the_moves_finds_etcd` in `tests/etcd/test_etcd_moves.py`; its case `none` is an expected failure.
