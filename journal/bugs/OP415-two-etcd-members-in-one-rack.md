# OP415: two default etcd members share a rack

## Found by

Independent testing of the storage.

## Symptom

With the racks 1, 2, 3 and 3, the crash of rack 3 stopped all commits and fetches.

## Cause

The choice took one host from each third of the file, and ignored `rack=`.

## Fix

A rack without a member comes first. An existing cluster keeps its members, and a new directory takes their hosts from etcd's record.

## Cost

An existing cluster needs `move-etcd`.

## Test

`HostFileTest.EtcdMembersAreInDistinctRacks`.
