# Scheduling small steps: nobody sleeps

## Problem

A pipelined pass of `small_decode` on 4x4x4 took 274 ms (target 90), and a layer of one token on each of 512 machines
39 to 43 ms (target 13). A hop cost about 45 us. [Earlier attempts](small-step-latency.md) had found a flat profile.

All figures are from real processes on 32 virtual Zen 5 cores, with unlimited links and client-hosted experts. "Idle host" is a
machine that ran nothing else; "shared host" also ran builds, which were paused. Settings were switched from pass to pass within
one run where that was possible, because two runs of one binary differ by 20%.

## The floor

`experiments/hop_floor.cc` has one process a machine, the same kind of trees, Unix sockets and epoll, and records of 1,200 bytes.
It computes nothing and has no client. Layer p50 in ms on the idle host:

| | 4x4x4, 140 tokens: 3,300 hops | 8x8x8, 512 tokens: 26,200 hops |
|---|---|---|
| Sleep in `epoll_wait` | 1.70 | 11.3 |
| The same, pinned | 1.29 | 20.0 (11.0 to 11.9 on the shared host) |
| Poll, with `sched_yield` between checks | 0.65 | 6.0 |
| The same, pinned | 0.63 | 6.1 |

So with wake-ups the bare sockets already use the whole budget of 1.55 and 13 ms. Without, they use 42% and 46% of it.

## What a layer consists of

Counted in the event loops and with `perf`, for `small_decode` on 4x4x4 before the changes:

| | A layer |
|---|---|
| Rounds of the nodes; those that read a link; those that write one | 1,450; 1,250; 1,080 |
| Record hops of tokens and sums | 3,400 |
| Backups with their seals | 64 to 170 |
| Runs of the client's threads, each after a wake-up | 700, for 26 ms of CPU time |
| Runs of the disk threads | 100, for 5 ms |
| Routing samples, prices and telemetry | None |
| Reports, confirmations and outcomes | One wave in 3 layers |

The plan had been to take control messages off the path. They were about a tenth of the messages; that was the wrong guess.
The rounds took 73 of a layer's 208 core-milliseconds, so the CPUs were not the limit either. A trace of all rounds showed single
nodes that did not run for 1 to 3 ms, and the scheduler's trace showed why:

- With a poller on every CPU, the kernel finds no idle one, and stacks the client's woken threads on a few.
- A thread that yields gives up a whole time slice of 3 ms of fair share, so those threads starve it.

Longer polling in the nodes alone therefore gains nothing: 385 against 427 ms on the shared host, and 255 against 249 ms on the idle one.

## The design

1. Nodes poll their sockets and their clients' rings, at up to 32 nodes a CPU, for 2 ms and 1 ms more for each node of the CPU.
2. They tell their clients, whose I/O threads then poll too and run the experts themselves. No wake-up is left in a layer but the caller's.
3. A polling thread has a time slice of 100 us, or 60 us for each node of its CPU.
4. Each has a home CPU. It moves there and then restores its affinity, so the kernel can take it away from a busy program,
   and thread pools that an expert starts are not confined.
5. After a round with only tokens, the node polls only the exchange. A changed call no longer scans all open calls of its job.

Pass p50 in ms on the idle host; each row changes one thing:

| | `small_decode`, 58 layers | One token on 512 machines, 20 layers |
|---|---|---|
| 1 to 3 and 5, with a slice of 100 us | 180 | 939 |
| Nobody polls | 249 | 844 |
| Only the nodes poll (another run) | 255 | |
| A slice of 400 us; 1 ms; 3 ms | 190; not run; 206 | not run; 732; not run |
| Every round polls all parts of the node | 190 | 1,009 |
| Nodes are pinned | 162 | 730 |

At 16 nodes a CPU the shortest slice is worse than sleeping: rounds are preempted and then wait for 15 other nodes. Home CPUs
against none, on 8 cores: 430 against 488 ms for 29 layers on 4x4x8, and 93 against 99 ms for `small_decode` on 4x2x2.

## Results

Commit 8a9a33e against version 0.2.0 on one idle host, which ran 0.2.0 about 30% slower than the host of its published figures.
The first row has three alternating runs; each other figure is one run. All are `hulmesh bench`, except the groups and the etcd rows, which are
`experiments/group_throughput.py` with one token a rank.

| Case | 0.2.0 | Now | Target |
|---|---|---|---|
| `small_decode` on 4x4x4, pipelined pass p50, ms | 381, 357, 360 | 197, 178, 218 | 90 |
| The same, one step at a time, step p50, ms | 9.8 | 10.9 | |
| One token on 512 machines, pipelined, ms a layer | 46 | 23, 22; 18 with `--no-fsync` | 13 |
| The same to the acknowledgement; with `--no-fsync`, ms | 48; 32 | 44; 24 | 40; 18 |
| 16 groups, steps a second: pipelined; `exchange` | Not run | 5,726; 1,233 | 3,000 |
| One group's pass, ms: p50, max | | 142, 273 | |
| With 50 ms for each sync of etcd, where a commit takes about 100 ms | | 205, 352 | Two commits more |
| With 2.5 ms for each write of etcd, where a commit takes about 16 ms more | | 157, 196 | Two commits more |
| One token with 1 ms a hop, a layer over its shortest round trip: 4x4x4; 8x8x8 | | 1.19; 1.76 | 1.3 |
| `balanced` with 32 tokens at 50 Mbit/s, ms | 162 | 155 | 75 |
| Worst pass of `small_decode` with two replicas: a machine is killed; paused, ms | | 224; 889 | |
| The same for a worker, with `experiments/decode_worker_faults.py`, whose other passes take 110 ms | | 121; 828 | |

On 8x8x8 with a latency, frames no longer share rounds, and one host's CPUs are the limit. `balanced` needs 4.2 CPU seconds, or 132 ms.
A step that waits for its commit gains little. Switched within one run on the shared host, polling took it from 9.9 to 8.3 ms.
A polling time of 15 ms changed nothing, and one of 0.3 or 1 ms was slower than never polling: 14.1 and 13.1 against 10.6 ms.

The p99 of 100 passes was measured only on 4x2x2 with 8 cores: p50 93 ms, p99 120 and at most 212. On 4x4x4 the benchmark's
checks between the passes made three such runs exceed their time limits. With `exchange`, 16 groups reach 1,688 and 1,801 steps a second
with polling, and 1,669 and 1,702 without.

## Where polling hurts

The first version polled everywhere, and was slower in three places.

| Case | Polling | Sleeping | Rule |
|---|---|---|---|
| 64 hosts with one core each, a pipelined pass | 1.9 s | 1.1 s | One of several hosts polls only with more than two CPUs a node |
| Real experts on 8 ranks and 8 cores, speed relative to gloo | 0.62 to 0.68 | 0.85 to 0.98 | A worker whose batches average 500 us stops its own and its node's polling; 0.98 with it |
| Large steps at one node a CPU, CPU ms a step | 90 to 101 | 61 | No polling for 1 s after a long batching delay |

Beside busy programs a yield costs a whole slice. Polling is suspended once slow yields take a third of its time, and a node that
does not poll no longer yields at all. With four busy loops a core, 16 tokens on 4x4x8 and 8 cores take 161 ms a step, against 171 ms
with version 0.2.0 and 401 ms with the first release. A CPU quota shows as slow yields too; that has only a unit test.

## What did not help

| Option | Result |
|---|---|
| The program's code in huge pages; the heap too | Receiving took 23.5 and 30.8 us a round against 23.8, and the heap cost 0.9 GB |
| 32 I/O threads for 64 ranks, without home CPUs | 219 against 180 ms, in separate runs |
| No compression; no syncs | 191 and 186 ms, within the noise |
| `balanced` with 32 tokens on 4x4x8 and 8 cores: the batching delay capped at 0, 1.9 or 4 ms | 95, 102 and 92 ms against 96. It needs 0.7 CPU seconds, or 88 ms. |
| Running the experts after each connection and not after each sweep | 419 and 499 against 386 and 479 ms. Kept, because it bounds the shared queue, but no gain was shown. |

## What remains

A round of `small_decode` takes 29 us: 17 to receive, 3 in the node's logic and 9 to send, about half of it in the kernel. With the client
that is 50 ms a layer, or 1.6 ms on perfectly balanced CPUs, and most of it falls into the dispatch. The caller needs another 0.28 ms
from the last row to the next submission of 64 ranks. The target needs rounds of half that cost.
