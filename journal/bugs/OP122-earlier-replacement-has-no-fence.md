# OP122: a host that version 0.3.0 replaced has no fence

## Found by

Independent testing of the fix of OP110.

## Symptom

After an upgrade, etcd had no fence key for a replaced host. Without that key, and with each host kept from reading the records, the old host rejoined and acknowledged a step. Two plain upgrades with outdated hosts did not show that, since the root read the records first.

## Cause

Only the transaction that publishes an address wrote the key, and version 0.3.0 wrote none.

## Fix

The list of replaced addresses is gone. A writer compares its own and the members' addresses with the current host records, which every version writes; see [the decision](../host-fence.md).

## Failed attempts

At first, a host that read the records added the first address of each host that had left it to the list. etcd had no trace of a spare that version 0.3.0 had replaced in turn, so that one could join for up to 5 s.

## Cost

After a change of the records, the root's next commit is repeated once, 200 ms later.

## Test

`test_replaced_host_does_not_rejoin_through_an_outdated_neighbor` in `tests/operations/test_replaced_hosts.py`. Its last case has a replaced spare and a record of version 0.3.0. `ClusterTest.WritesFailOnceAMembersHostIsReplaced` checks the transactions.
