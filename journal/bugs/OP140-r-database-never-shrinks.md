# OP140-r: an etcd database never shrinks

**Not a bug of Hulmesh: it is the cost of the fix of [OP140](OP140-defragmentation-beside-a-snapshot.md).**

## Found by

A review of that fix.

## Symptom

An operator who defragments a running member of etcd before 3.4.38 can leave it unable to restart.

## Cause

A race in etcd, which no command of Hulmesh triggers. The manual forbids it, and gives the offline command.

## What remains

The root limits the outcomes to 8 GiB, and the database reuses its free pages. A database of that size is untested.

## Test

`tests/etcd/test_etcd_quota.py`.
