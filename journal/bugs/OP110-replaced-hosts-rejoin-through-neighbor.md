# OP110: replaced hosts rejoin through a neighbor

## Found by

Independent testing of the operator's tools.

## Symptom

A rack of three hosts was cut off, and spares replaced two. The rack returned seconds before its route to etcd. The old hosts joined through the third one, displaced their spares and acknowledged steps. Up to 33 results left with them.

## Cause

The fence of OP4 stopped only a root. A link state did not name its host's address, so the root admitted the incarnation with the higher version.

## Fix

A link state has its host's address and generation, and a higher generation wins. A node discards the states of a host that it knows to be replaced, and closes its links to it. The root may not know yet, so an epoch's transaction also requires that no member's host is fenced.

## Cost

Up to 31 bytes in each link state, and one comparison for each host in an epoch's transaction. The fix caused OP113 and OP114.

## Test

`test_replaced_host_does_not_rejoin_through_an_outdated_neighbor` in `tests/operations/test_replaced_hosts.py`, and three tests of `LinkStateDatabaseTest`.
