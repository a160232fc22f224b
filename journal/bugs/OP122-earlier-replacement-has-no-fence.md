# OP122: a host that version 0.3.0 replaced has no fence (partly open)

## Found by

Independent testing of the fix of OP110.

## Symptom

After an upgrade, etcd had no fence key for a replaced host. Without that key, and with each host kept from reading the records, the old host rejoined and acknowledged a step. Two plain upgrades with outdated hosts did not show that, since the root read the records first.

## Cause

Only the transaction that publishes an address wrote the key, and version 0.3.0 wrote none.

## Fix

A host that reads the records fences the first address of each host that has left it. It trusts only a record with a checksum.

## Still open

etcd has no trace of a spare that version 0.3.0 replaced in turn. Such a spare can join until it, its neighbors or the root has read the records, which each host polls at least every 5 s.
Keeping a root from writing until it has applied the records was not built: each start would depend on that poll.

## Cost

One write for each such host.

## Test

`test_replaced_host_does_not_rejoin_through_an_outdated_neighbor` in `tests/operations/test_replaced_hosts.py`. Its case with a replaced spare is an expected failure.
