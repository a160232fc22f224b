# OP119: after `recover`, a spare at a host's first address gets no links

## Found by

Independent testing of the fix of OP110. Commit 615ae9a has the bug too.

## Symptom

A spare replaced a host, and etcd was recovered from a member that had missed this. A new directory of that host at its first address then got no links, and its `up` timed out. The other hosts served.

## Cause

The recovered etcd has the first address with generation 1, so `PublishAddress` adopts that record and writes none. The other hosts have saved the earlier spare's address with a later generation, so `ApplyRecords` ignores the record.

## Fix

Open; no fix was built. Two were rejected in review. If each new directory wrote a record, the first start of 1,000 hosts would overload etcd (`journal/many-hosts.md`). If hosts restored each other's lost records, a host that starts late could fence one that serves.

A spare at another address writes a record and joins. After that, a new directory at the first address joins too.

## Cost

None.

## Test

`test_spare_joins_after_a_recovery_that_loses_a_replacement` in `tests/test_replaced_hosts.py`. Its case with the first address is an expected failure.
