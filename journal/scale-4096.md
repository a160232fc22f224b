# 4,096 machines on one host

## Problem

16x16x16 is the check that nothing grows faster than it must. Version 0.4.0 needed 91 s for `up` and 10 MB a node; `simulate` took 10.1 GB and `plan` 3.3 GB.
After [epoch deltas](membership-deltas.md) and hedging, the cluster did not serve at all within 70 s on 32 idle cores, although 12x12x12 took 5 s.

Figures are from real processes unless they name the simulator or the planner. The cases are `scripts/measure 'scale/*'`: hidden size 7168, half as many experts as machines, two replicas, unlimited links.

## Result

32 cores, before the barrier, the shorter states and the early release of chunks below. One run each.

| | 8x8x8 | 16x16x16 |
|---|---|---|
| `up`, s | 0.8 | 26 to 29 |
| Median step with 4 tokens; the first over it | 0.12 s; 1.2 | 2.2 s; 1.2 |
| A step with a kill over the median, with 4 tokens; with 1 | | 1.7; 2.3 |
| MB a node, with 4 tokens; with 1 | 4.66; 4.33 | 5.34; 4.34 |
| CPU time of a record hop with 4 tokens; with 1, us | 46; 69 | 51; 110, with a kill |
| Control bytes a machine and step, with 4 tokens | 366 | 5,775 |

With all changes (1c7d070a), three runs of 6 steps on 32 idle cores. Unlike the cases above, they had 256 experts with one host each, and a kill in step 4. Version 0.4.0 was not run beside them.

| 16x16x16, 4 tokens | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `up`, s | 9.6 | 8.7 | 8.2 |
| MB a node | 5.06 | 5.05 | 4.97 |
| Median step, s | 4.02 | 3.26 | 3.45 |
| The first step over it; the step with the kill | 1.9; 1.4 | 1.2; 1.7 | 1.1; 1.5 |

The three changes were not measured apart at this size. The start is faster than the limit below, which was estimated from the earlier CPU time.

The cases themselves (`scale/16x16x16/4/kill`, commit 0c95d9e5), alternately with 0.4.0 on 32 idle cores without AVX-512:

| | 0.4.0 | 0c95d9e5 |
|---|---|---|
| `up`, s | Failed after 120, 23.3, 21.1 | 8.3, 8.1, 7.4 |
| MB a node | -, 7.73, 7.82 | 5.26, 5.26, 5.13 |
| Median step, s | -, 3.34, 2.40 | 1.78, 1.96, 2.35 |
| The first step over it | -, 1.0, 1.0 | 1.3, 1.2, 1.0 |
| The step with the kill over it | -, 2.1, 2.6 | 3.3, 2.8, 7.0 |
| Epochs | -, 6, 6 | 2, 2, 2 |
| CPU time of a record hop over that of 8x8x8 | -, 2.0, 1.4 | 1.1, 1.25, 1.9 |
| Control bytes a machine and step; on 8x8x8 | -, 40,506, 35,748; 332-344 | 10,166, 9,237, 13,528; 361-376 |

So the kill's step misses its goal of twice the median there. One run on a host with AVX-512 had 1.4, and 12x12x12 had 1.5. I have not found the cause of the difference.
With other programs on the host (a load average of 200), thousands of links fell silent during the start and many machines read etcd: `up` took 27 s in one run. Another, whose log was lost, had not ended after 75 s.

### Where the time goes

The start of 16x16x16 in that version, from timestamps in each node. Up to serving, a node computed for 0.16 s and waited 13.3 s for a CPU.
The limit is the serial forks, 4.6 s, plus the CPU time over 32 cores: 350 s in a restart, which has no late nodes, or about 15 s in all.

| Seconds after the command | First | 50% | 90% | Last |
|---|---|---|---|---|
| Files and sockets exist | 4.6 | 5.8 | 18.4 | 24.9 |
| All six links are up | 5.4 | 9.7 | 23.6 | 25.4 |
| Serving | 25.6 | 26.4 | 27.1 | 27.3 |

A step of 12x12x12 with 4 tokens (`bench --timeline`), on 32 busy cores. The nodes use about 12 CPU seconds, so the limit is 0.38 s.

| ms for 50% / 90% / the last machine | Started | All sums received | Copies synced | Acknowledged |
|---|---|---|---|---|
| First step | 234 / 411 / 645 | 607 / 673 / 711 | 648 / 688 / 713 | 723 |
| Median step | 19 / 55 / 118 | 267 / 290 / 311 | 415 / 434 / 446 | 448 |

Up to the 90% of the median step, a machine computed for 1% of the time, and waited for a CPU for 37%, for its links for 21%, its disk 15%, sums 10%, copies 7% and the commit 9%.
The last 10% carried the same load, and waited 20 ms longer for their copies. In the first step they started 190 ms later.

## The collapse

The profile of the failed start had 14% in the search for the component, 10% in `ListLosses` and 5% in `MakeView`, so I first blamed the cost of a view. The log showed the loop that kept it busy:

1. A candidate with a quorum wrote an epoch 3 s after its own start, whether or not states were still arriving. It had 2,152 members.
2. Each other machine had an empty disk, so it checked that epoch in etcd. 2,447 of them logged a timeout, and the root resigned.
3. A machine that joins a later epoch publishes a loss on each link. Every member then rebuilt a map of all losses for each flood.

Now a starting machine reads etcd only when its component has not grown for 3 s, or, as a candidate, when the states have settled. Most are admitted before that, and never read it.
The cost: a starting machine that meets a foreign or obsolete epoch finds out after 3 s instead of 0.2 s. It serves nothing meanwhile.

## Each change by itself

CPU seconds of all nodes until `up` returns, on 8 cores of a busy host. Repeated runs differ by up to 40%, so only the large differences count.

| Change | 10x10x10 | 12x12x12 | MB of an idle node, 12x12x12 |
|---|---|---|---|
| Before | 33, 33 | 86, with two epochs | 4.58 |
| Link states share their common fields and their encoding; no view unless those change; the rule above | 23, 27 | 71 | 4.27 |
| A machine publishes its state once its links are up; forks share the configuration | 23, 28 | | 0.09 less on 10x10x10 |
| And no huge pages with over 1,024 nodes on a host | Does not apply | 39 | 2.23 |
| Shared tables and linear trees, below | | 47, 49 | 1.88 |
| A barrier after the nodes' constructors, and fewer floods at the start | | 53, 57 | 1.74 |
| A state that repeats the previous one's fields has 43 bytes instead of 110 | | 41, 40, against 34, 53 | 1.43 |

The wait for links shows no gain at these sizes, where a node's links come up within one round anyway. With it, 12x12x12 sent 5.3 states for each pair of machines, which is one version of each.

**The barrier is for 16x16x16.** Without it, half of the nodes had finished their constructors after 5.8 s, but 90% only after 18.4 s and the last after 24.9 s; `up` took 26 to 29 s.
A restart, which creates no directories, took 14.4 s. Each late node caused seven more floods, which kept all CPUs busy and so delayed the next one. I did not find the call in which they waited. The barrier has not been measured at that size.

| Change | Measurement | Before | After |
|---|---|---|---|
| Dijkstra's algorithm with a queue for links of cost 1, a counting sort of the sweeps, loops by machine | CPU seconds of four kills, with 6 s of heartbeats, 12x12x12 | 31.0 | 26.4 |
| Without huge pages, a link asks at each splice what its receiver has read | MB a node, 4 tokens, 12x12x12 | 4.71 | 4.41 |
| **Rejected:** no splice at all there | The same; CPU seconds a step | 4.71; 12.2 | 3.87; 14.1 |

## Memory of the simulator and the planner

Each simulated machine had about 800 bytes for each other one, and 2.5 GB allow 150. heaptrack on 10x10x10, in bytes for each pair of machines:

| Table | Before | After | How |
|---|---|---|---|
| Link states | 249 | 57 | Incarnation, version and sessions; the rest is shared |
| The router's graph and its view | 129 | 0 | `LinkGraph::MakeShared` |
| A job's ranks, in the registry and the snapshot | 73 | 0 | `SharedVector` |
| Noise, turns and scratch arrays of a route builder | 48 | 0 | Eight shared tables of noise; scratch arrays per thread; turns on first use |
| The epoch's record, three times, and the log's tail | 64 | 0 | `SharedVector` |
| Capacities, compute loads and link costs | 78 | 0 | `SharedVector` |

| Option | Verdict |
|---|---|
| The simulator hands its nodes common tables | Not built. Nodes disagree during a fault, and that is what it tests |
| A table of all values by hash | Not built. Snapshots end on other threads, so it would need a lock |
| **Compare a new value with the 16 latest of its type and thread** | Chosen. Machines compute equal values at about the same time, and a miss costs only memory |

Sharing is by content and the values are immutable, so no machine sees another's state. It also removes the copies within a real node.

| 16x16x16, peak RSS | 0.4.0 | Now |
|---|---|---|
| `simulate`, 5 steps with a kill | 10.1 GB | 2.33 GB, 111 s |
| `plan`, 2 steps of 32 tokens | 3.3 GB | 0.58 GB, 6 s |

**A regression on the way.** One flood interval for all starting machines put every state in flight at the same instant: 4.4 GB. Shorter states gave 2.7 GB, and intervals that differ by machine 2.3 GB.

Fault campaigns (`simulate --torus SHAPE --campaign A-B`) found no violation in 12 seeds on 8x8x8 (142 faults, 45 s a seed) and 4 on 10x10x10 (26 faults, 156 s a seed). CI runs none of that size.

## What stands in the way

- **Control bytes.** An idle link sends heartbeats, about 750 bytes a second for a machine on 12x12x12, and 128 nodes on a core make a step 18 times as long as on 8x8x8. That explains about 2,200 of the 5,775 bytes. 12x12x12 has 801.
  A count by message type on 16 machines of 16x16x16 found the rest. In 12 s with two steps, a machine sent 16.5 kB of experts' counts for the monitoring, 8.2 kB of routed job messages, 2.2 kB of heartbeats and 1.6 kB of telemetry.
  I had expected floods of false suspicions, but no link was reported as unresponsive. Sending only the nonzero counts was not built: a machine has picked most experts after some tens of steps, so only short runs would gain.
- **A kill** costs each machine about 3 ms on 12x12x12: it searches the component, and rebuilds the view, the graph and three trees. All are linear, and only incremental versions would be cheaper.
- **Monitoring.** For 2 minutes after a status query, the root collects the counts of all experts after each step: 3.6 kB a machine on 12x12x12 with 864 experts.
- **A client for each rank** is not measured at this size. The root's checks of an attachment still look up the client of every rank in a list.
