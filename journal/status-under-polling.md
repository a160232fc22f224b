# The status under many pollers

## Problem

On 512 real hosts, 35 of 64 histories failed P3. Their checkers polled `hulmesh status`, got no answer for up to 20 s around each
membership change, and so could not explain the refusals that they saw ([many-hosts.md](many-hosts.md)).

Each request went to the root, and each reply back by unicast: 80 kB for the links of 512 machines, and more with a job on every host. Replies had starved
the steps before, so they were limited to half of one link, which is fewer than 40 a second, and the root kept only the newest four requests. A new epoch made
all pollers repeat theirs at once, the queue dropped most, and each client then waited 1, 2 and 4 s. That limit had no test.

## Options

| Option | Verdict |
|---|---|
| A longer queue, or smaller replies | The root's bytes still grow with pollers times machines. Not built. |
| Each node answers from its replica alone | It lacks the result counts, the slow disks, what a pending call waits for, and the loads. It can also lag behind an acknowledgement that the caller has seen. |
| A cache with a lifetime at each node | Stale by design: a script that waits for "no under-replicated result" could read the count from before a crash. Not built. |
| Each node keeps one query open at its parent | A request that arrives just after a query has left waits for two round trips of its parent, which waits for two of its own: 2^depth in the worst case. Not built. |
| **Queries are numbered and forwarded at once; one update answers all earlier ones** | Chosen |

A query costs 21 bytes a hop. The root builds one status for all waiting subtrees, at most once in 10 ms and within 5% of a link. The update omits the
per-link table, which each node derives from its own link states and from the root's telemetry, and a link carries each version of that telemetry once.
So every answer is at least as new as its request, and no link's bytes depend on the number of pollers.

If no update arrives within 0.8 s, or while a member is unreachable, the node answers from its replica, with the result counts unknown. A side without a
quorum still gives no answer.

A degraded link used to lift the limit on rounds of telemetry for as long as it lasted, so pollers kept the spanning tree full of them. Now only a change of
a link's rate does.

## Result

`status_service_test.cc` polls from all 64 machines without a pause, in virtual time, and checks the share of each link, the age of each answer, and the
wait while machines and roots die. [many-hosts.md](many-hosts.md) has the runs on real hosts.

What still grows with the pollers is outside the torus: `hulmesh status` asks each member of etcd for its health, over a new TLS connection.

## A stale answer

On 1,000 hosts, one checker inside the cut-off slab got the answer "serving, no dead machine", with the epoch from before its eviction. It therefore could not explain a failed step.
A returning link delivers the link states first and the epoch after them. In between, the node had a quorum again, and a request whose 0.8 s had long passed. Now a node that has lacked a quorum
gives no status until it has a new epoch, or has had the quorum back for 0.8 s. The test reproduces the stale answer without that rule.
