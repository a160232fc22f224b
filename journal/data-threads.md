# Data threads

## Problem

A node was one thread, and sent about 4 Gbit/s over all its links. The data plane had a [boundary](data-plane-boundary.md), but its one shard shared the node's
transport, router and sockets.

## Options

| Option | Verdict |
|---|---|
| Threads that share the node's connections and link queues | Not built. Each record would take a lock, and one thread would still read and hash all frames |
| One router on the node's thread, which publishes prices to the shards | Not built. Pacing, reports and traffic counters would all need splitting |
| **A plane for each shard: its own transport, router and connections** | Chosen. The routing code is unchanged |
| 1/N of the emulated rate for each connection | Not built. Backups travel on the node's connection, and an idle connection's share would be lost. One token bucket with a lock serves all |
| Heartbeats on each connection, to detect a stalled thread | Not built. The node would reconnect at once. Its loop blocks instead, which the neighbors already detect |
| A pair of client rings for each shard | Not built. `Sealed`, `DispatchComplete` and `LoadExperts` must follow rows in the other rings. The planes [share the one pair](client-path.md) |

## Gain

Median step on 32 quiet EPYC cores (AVX2), over three alternating runs, with `--hidden 7168 --optimize 0`. These are of the first version, which sent every batch to the planes and copied the workers' replies.

| Case | 0.4.0 | 1 thread | 2 | 3 | 4 |
|---|---|---|---|---|---|
| 2x2x2, 4,096 tokens, unlimited links (s) | 0.80-0.89 | 0.81-1.01 | 0.53-0.56 | 0.40-0.41 | 0.38-0.40 |
| Its nodes' CPU seconds for 6 steps; their peak GB | 43-49; 0.8 | | 54; 1.0 | 55; 1.2 | 56; 1.5 |
| The same with client experts (s) | 0.85-1.02 | 1.03-1.10 | 0.88-0.89 | 0.86-0.91 | 0.88-0.89 |
| Its CPU seconds; peak GB | 44-51; 1.8 | | 94; 3.2 | 97; 4.5 | 96; 5.3 |
| 8x1x1, 2,048 tokens, 10 Gbit/s (s) | 0.55-0.59 | 0.56-0.64 | | | 0.26 |
| 2x2x2, 64 tokens (ms) | 17.6-18.3 | 18.3-20.3 | | | 13.1-14.4 |
| 2x2x2, 1 token (ms); p99 of 100 steps | 2.6-3.0; 5-7 | 2.7-3.3; 4-11 | | | 3.3-4.6; 23-48 |

A fourth thread gains little, since 8 nodes then have more threads than the host has cores. On a shared Xeon, a step of the first case took 176 ms of CPU time on each of four data threads, and
130 ms on the node's thread, mostly for copies and page faults. So the node's thread would limit more than five data threads, and the default is at most 4.

| Later change | Effect |
|---|---|
| Planes read the workers' replies in the ring | 76 to 61 CPU seconds for 7 steps with client experts; one run each on the overloaded Xeon. The node's thread had needed 343 ms a step |
| The planes divide the workers' window | Each plane had the whole window, which explains the memory above |
| A batch with up to 256 KiB of results stays on the node's thread | The two small cases above break even near 160 KiB, by linear interpolation |
| A data thread touches its pool's huge page when it starts | My first guess for the slow small steps, which were the first few. Not measured by itself |
| The descriptor table is reserved before any thread starts | With four data threads, it grew from 64 to 128 entries in the first steps, for which a threaded process waits an RCU grace period. The gain is not measured |
| **Failed:** huge pages for the batch and the retained results | In a first step, the nodes' threads had 35,000-54,000 page faults instead of 147,000, but 1.8-2.0 CPU seconds instead of 1.4. Two runs each on the Xeon. They [helped later](backups-on-data-threads.md#page-faults-and-wake-ups) |

With these changes, except the reserved table, on the quiet cores and 2x2x2:

| Case | 1 thread | 4 |
|---|---|---|
| 1 token (ms); p99 | 2.6-3.0; 4-8 | 2.8-3.4; 10-14 |
| 1 token, client experts | 2.9-3.4; 5-10 | 2.8-3.2; 8-10 |
| 16 tokens | 7.1-7.9; 11-14 | 6.9-8.1; 36-42 |
| 32 tokens | 10.6-12.2; 15-20 | 9.1-10.2; 12-14 |
| 4,096 tokens (s); p99 of 5 steps | | 0.35-0.39; 0.51-0.57 |
| The same with client experts; peak GB | | 0.75-0.79; 0.96-1.01; 2.4 |

The first large step still takes 0.15-0.2 s longer than the median, as on the ring with one thread.

## What the tests found

The simulator runs two or three planes in half of its seeds. Over 18,000 seeds had no violation that planes caused. Tests with real processes found these:

| Finding | Cause | Fix |
|---|---|---|
| A link that the kernel slowed to a tenth counted as healthy | Each connection had an estimator for an equal share of the rate | One estimator takes the sum of all connections' counters |
| `--expert-row-time` was three times as fast | Each shard emulated a whole device | Each takes a third of it. The time of a two-call caller is divided likewise |
| A step could finish before the log said why a machine had stopped | The data threads closed their connections first | The node logs the reason before it closes anything |

A plane that does not hold early frames is detected within 50 seeds. A late result that keeps the backup paths of its earlier epoch fails none of 1,200 seeds, so no test covers that rule.

The node's loop reads its clients before its links, so that a resumed worker's heartbeat precedes the tokens. A plane has no such order, and so holds its frames while the worker counts as paused.

Under the thread sanitizer, a process that had called `clone` with `CLONE_VM` reported races on data that a mutex guards. I first blamed libstdc++. The sanitizer's build now omits that flag.

## Why several hosts assume 8 CPUs

The assumption gave [hosts of two cores](time-full-size.md) four threads a machine. Both ends of a link need the same number, so each option below needs an agreement. None was built.

| Option | Why not |
|---|---|
| Each host counts its own CPUs | Hosts of different sizes would reject each other's links, and form no cluster |
| The first `up` stores its count in etcd | `--no-wait` and `--prepare-only` write the settings before etcd has a quorum |
| Nodes adopt the root's count | Machines with different counts have no links, so no side may have the quorum that a root needs |
| `cpus=` in the host file | It is `--data-threads` under another name |
| Four planes everywhere, on as many threads as a host has CPUs | It needs no agreement, and is the promising one. A thread would run several planes, and small hosts would still pay for their connections and pools |
