# OP830: the hosts of a new cluster read etcd's records during the first steps

## Found by

The test on veth pairs, in CI: the management network carried 3.4 MB during the first two steps, against a limit of 1% of the links' bytes, or 2.0 MB.

## Symptom

`up` returned before a new host had read the records and saved the id of its etcd. Each of 64 hosts did so up to 3.2 s later, and often twice.

## Cause

A host's first poll precedes etcd's quorum, and the next one follows after 50 ms for each host. The record of the members is written during that round, which causes another.
Version 0.5.0 has the same race, but its 0.9 MB stay below the limit. Since then each read goes to two members and inspects their keys, which takes about 20 KB.

The first guess was the load of the machine. A trace of all requests showed that the traffic depends only on whether the second poll precedes the steps.

## Fix

A host polls as soon as a node serves, and repeats its first read if the records have changed meanwhile. The first `up` of a host waits up to 5 s until it has applied them.

| Version | Management bytes in the first two steps |
|---|---|
| Before | 1.8 to 3.4 MB |
| `up` waits for the host's own address | 1.6 to 1.8 MB, since the record of the members came later |
| It also waits for that record | 0.3 to 0.5 MB, as in later steps |

Moving the mark of a recovery among the records would save one read a host. It was dropped, because the root verifies those records as JSON, and `recover` writes binary checksums.

## Cost

The first `up` of a host can take one more poll interval. The start's own traffic is unchanged.

## Test

`test_torus_on_veth_pairs_avoids_links_that_the_kernel_slows_or_takes_down`, unchanged.
