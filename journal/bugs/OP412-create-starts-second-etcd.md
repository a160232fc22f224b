# OP412: `--create` starts a second etcd after the members have moved

## Found by

Independent testing of the operator's tools.

## Symptom

The first host lost its disk after two members had moved away, and repeated its command. It created a second etcd, which `status` counted as healthy, and `down --if-safe` then removed the real quorum.

## Cause

A new directory asked only the hosts to which the host file assigns members, and no health check compared the id of the cluster.

## Fix

A new directory probes etcd's ports on all other hosts too. It joins a quorum there, and refuses `--create` beside a member without one. A member of another cluster is never healthy, and the two answers of a read must have one cluster id.

## What remains

If all moved members are down, the host sees what it saw at the first start, and creates a cluster. The other hosts report it as another one.

No fix exists that keeps `deferred` hosts. In both histories the host has an empty disk, the same file and credentials, and no answer from any other host. The first start must succeed, since a deferred host need not exist yet, so the second does too.
Evidence of the first start would have to be on the lost disk, on a silent host, or in the command, where `--create` says the opposite.

## Cost

Up to 1 s at the first start of a host with a member, if a host of the file is silent.

## Test

`test_creation_finds_members_that_have_moved_to_unmarked_hosts` in `tests/etcd/test_etcd_moves.py`.

`test_creation_starts_no_second_etcd_while_the_moved_members_are_down` in `tests/etcd/test_open_etcd_bugs.py` is an expected failure for what remains.
