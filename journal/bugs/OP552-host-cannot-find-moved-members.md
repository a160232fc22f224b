# OP552: a host that missed two moves cannot find etcd

## Found by

Independent testing of the operator's tools.

## Symptom

It was down while two members moved, and the third member's host then went down. It reported a lost quorum while the cluster served.

## Cause

A host asked only the hosts of the members that it knew.

## Fix

While etcd does not answer, the node that polls for the host probes etcd's ports on 32 further hosts in each round. `up --host-file` also probes each address that is new to the host.

That left the hosts whose addresses it never had. A host with a member now sends its address to 32 hosts in each poll, in a UDP datagram with etcd's cluster id, unless the cluster has had that address from its creation.
A host listens only while etcd does not answer it. The datagram only says where to look, since TLS and the cluster id verify the member.

Taking the address from a neighbor's connection was rejected. Only one end of a link dials, the host may have no link to the new ones, and a cable has other addresses than its host.

## Cost

96 connection attempts in each poll of a host while etcd is down. Up to 32 datagrams in each poll of a member's host that was added or replaced, which reach all of 1,000 hosts within 160 s.

## Test

`test_host_that_missed_the_moves_finds_etcd` in `tests/etcd/test_etcd_moves.py`.
