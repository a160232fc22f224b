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

The node adds the stalls to the busy time of its six outgoing links, at 70% of the throughput that it reached. No message or router change was needed: transit traffic must
leave through those links. The status names a machine whose links are all degraded while their reverse directions are not.

Once traffic has drained, the stalls end, and nothing tells a quota from its removal without burning CPU time. So the estimate stays while
small stalls continue and for 5 s more, and then doubles each second. The first step after a long pause is slow again.
