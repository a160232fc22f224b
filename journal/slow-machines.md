# A machine that forwards slowly

## Problem

On 512 real hosts, one machine that was short of CPU time made steps of 1.4 s take 4 to 7 s, and the status named nothing. Its links were
healthy: their busy time is that of the wire. Busy loops beside a node do not reproduce it, since the scheduler still gives the node its share. A CPU quota does.

## Who can tell

| Option | Verdict |
|---|---|
| The neighbors, from full sockets | They are full toward every hot machine on an overloaded host too. Not built. |
| The cgroup's `cpu.stat` | Misses stolen time, and all nodes of a container share it. Not built. |
| The node's own stall share (neither running nor waiting of its own accord) above 50%, and three times its neighbors' | Built first, and wrong. With 64 nodes on 2 cores it named the busiest machine in both runs: under fair scheduling, stall time grows with the work. |
| **The same share, but the comparison is of stall time per second of CPU time** | Chosen. Fair scheduling gives all nodes about the same ratio. |

The neighbors' ratios were too low at first, because a lightly loaded node waits for its CPU inside `epoll_wait`, where the loop cannot see it. The run-queue
time of `/proc/thread-self/schedstat` covers that. Reports are sent only while a neighbor asks, so a healthy cluster sends none.

## What the router sees

The node floods a capacity for all of its outgoing links, at 70% of the throughput that it reached. No router change was needed: transit traffic must leave through those links.
At first it added the stalls to the links' busy time, which needed no message either. But then the status could not tell a slow machine from six bad cables ([NW83](bugs/NW83-slow-machine-shows-as-degraded-links.md)).

Once traffic has drained, the stalls end, and nothing tells a quota from its removal without burning CPU time. So the estimate stays while
small stalls continue and for 5 s more, and then doubles each second. The first step after a long pause is slow again.

At a load average of 500 on 32 cores, a healthy node was still named in one of three runs. The required ratio now grows with the neighbors' own slowdown.

## Result

Real processes on a quiet host, 512 machines, `reference`, one machine under a quota of 1.5% of a core (`experiments/slow_machine.py 1 1.5`), three alternating runs of five
steps, before the present router and the last change above:

| | First step, s | The next four, s |
|---|---|---|
| Stalls ignored | 4.21, 4.80, 4.46 | 2.58-3.68 |
| Stalls count as busy time | 4.17, 4.67, 4.09 | 1.09-1.41 |

The machine was named in all three runs, and no other. On 64 real hosts of one core, two of the three that also ran etcd were named under load, with stalls of 55-93%.

## An estimate that is too low

On 256 real hosts of one core with two nodes each, a machine that was denied its CPU for 51% of the time got 5% of the link rate for 18 s. The estimate was its throughput, which is a capacity only if it has a backlog.
It is now at least 70% of the share of the time in which the machine did not stall, or 34% there. Only a unit test has run that rule.
