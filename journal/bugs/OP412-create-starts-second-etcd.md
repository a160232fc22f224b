# OP412: `--create` starts a second etcd after the members have moved

## Found by

Independent testing of the operator's tools.

## Symptom

The first host lost its disk after two members had moved away, and repeated its command. It created a second etcd, which `status` counted as healthy, and `down --if-safe` then removed the real quorum.

## Cause

A new directory asked only the hosts to which the host file assigns members, and no health check compared the id of the cluster.

## Fix

A new directory probes etcd's ports on all other hosts too. It joins a quorum there, and refuses `--create` beside a member without one. A member of another cluster is never healthy, and the two answers of a read must have one cluster id.

A host with all three members also probes up to four nodes of the other hosts, and refuses `--create` if one has reached a quorum of etcd. The reply to a probe has the [id of the deployment](OP114-unrelated-listener-blocks-address.md) for that.

## What remains

If all other hosts are down, the host sees what it saw at the first start, and creates a cluster. The other hosts later report it as another one. No fix exists that keeps `deferred` hosts and an unattended first start:

1. The inputs of the command are its arguments, the host file, the credentials, the disk, the clock and the answers of other hosts.
2. In the first start, the disk is empty, and no host answers. It must succeed, since a deferred host need not exist yet.
3. After the loss, the operator repeats the arguments with the same files, the disk is empty, and no host answers. Only the clock differs, and a first start may happen at any time.

| Further input | Why it was rejected |
|---|---|
| A mark in the directory of `--credentials` | That is on the lost disk, or an unmarked copy. Credentials may also serve several clusters |
| Credentials that permit a creation only for some hours | A move and a loss can happen within those, and prepared images would stop working |
| A random code that the operator types in | It ends every scripted first start of such a host, to protect against a flag whose only meaning is "create" |

## Cost

Up to 1 s at the first start of a host with a member, and 2 s with all three, if a host of the file is silent.

## Test

`test_creation_finds_members_that_have_moved_to_unmarked_hosts` and `test_creation_finds_the_nodes_of_a_cluster_whose_members_are_down` in `tests/etcd/test_etcd_moves.py`.

`test_creation_starts_no_second_etcd_while_the_moved_members_are_down` in `tests/etcd/test_open_etcd_bugs.py` is an expected failure for what remains.
