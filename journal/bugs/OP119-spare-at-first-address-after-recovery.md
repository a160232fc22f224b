# OP119: after `recover`, a spare at a host's first address gets no links

## Found by

Independent testing of the fix of OP110. Commit 615ae9a has the bug too.

## Symptom

A spare replaced a host, and etcd was recovered from a member that had missed this. A new directory of that host at its first address then got no links, and its `up` timed out. The other hosts served.

## Cause

The recovered etcd had the first address with generation 1, so `PublishAddress` adopted that record and wrote none. The other hosts had saved the earlier spare's address with a later generation, so `ApplyRecords` ignored the record.

## Fix

`recover` leaves a key in etcd. While it exists, a new directory writes a record with a new generation even if the address is unchanged. A recovery by version 0.3.0 left no such key.

## Failed attempts

Two fixes were rejected in review. If each new directory wrote a record, the first start of 1,000 hosts would overload etcd (`journal/many-hosts.md`). If hosts restored each other's lost records, a host that starts late could fence one that serves.

## Cost

One read of etcd for each new directory.

## Test

`test_spare_joins_after_a_recovery_that_loses_a_replacement` in `tests/operations/test_replaced_hosts.py`.
