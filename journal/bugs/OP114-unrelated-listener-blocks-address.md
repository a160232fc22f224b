# OP114: an unrelated listener keeps a host from regaining an address

## Found by

Independent testing of the fix of OP110.

## Symptom

A host's DNS name returned to an earlier address, and another cluster with the same ports ran at the address that it had left. The host logged "still runs at" and stayed evicted until that cluster stopped.

## Cause

`RequireStoppedPredecessor` took any listener for the host's predecessor, so the host did not publish its address. Since OP110, a host at a fenced address cannot be a member.

## Fix

An open port does not count if it proves to be unrelated. On a node's port, the reply to a link greeting must name the cluster's credentials; without a reply, the heartbeats' UDP port must be open too. On an etcd member's port, a reply must be TLS with a certificate of the cluster's authority.

A cluster with the same credentials is told apart by the id of its etcd. A member names it in any response, and a node in its reply to a probe, in place of the unused nonce.

A listener that never answers still counts: on an etcd member's port, or on a node's port if it has the UDP port too or the cluster has a wiring file. It sends the same packets as a paused predecessor, and a spare must not displace that, whose disk may have a result's last copy.

## Failed attempts

Skipping the probe for a directory that has the record's generation was rejected: a copy of that directory could displace the running host. So was requiring a reply, which a paused predecessor does not give. The first fix took any failed TLS handshake as proof, and so missed a member that could not load its certificate.

## Cost

Up to 2 s for each silent listener. A predecessor that has missed a rotation no longer keeps a spare out.

## Test

`test_host_regains_its_address_beside_an_unrelated_listener` and `test_host_regains_its_address_beside_another_cluster` in `tests/network/test_dns_names.py`, and `test_spare_is_refused_while_a_paused_node_or_a_member_remains` in `tests/operations/test_spares.py`.
