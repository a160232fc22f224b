# The client path with several shards

## Problem

With four [data threads](data-threads.md), a step of built-in experts took 0.39 s instead of 0.85. With a worker it still took 0.88 s, with twice the
CPU time and 5.3 GB in the nodes.

The case is `hulmesh bench --torus 2x2x2 --tokens 4096 --hidden 7168 --link-rate unlimited --optimize 0 --retain-steps 2 --steps 6 --expert-mode client --data-threads 4`.

## Profile

My guess was the node's thread, through which all requests and results passed. It used 0.26 s of CPU time a step, so it was not the limit. Four causes were:

| Cause | Effect |
|---|---|
| Each shard had the window of a whole rank | The whole batch was in flight: 470 MB of terms a rank, for a ring of 16 MiB |
| Terms that did not fit the ring went to the heap | They were cleared, faulted in, written, and copied again |
| A client had one event loop for four ranks | Two threads did that copy, and grouped the rows of all eight ranks |
| A plane copied each message into a new vector | The node's thread copied it again and freed it; half of its time was in the kernel, mostly in page faults |

## Options

| Option | Verdict |
|---|---|
| A pair of rings for each shard | Not built. `Sealed`, `DispatchComplete`, `RequestsCancelled` and `LoadExperts` would each need a position in every other ring |
| **Planes write into the client's one ring, under a lock** | Chosen. A plane writes its rows before it sends the event that follows them, so the order holds, and the wire format is unchanged |
| The expert's thread waits for space in the ring | Not built. A paused node would block the experts of other ranks |
| **The connection keeps the experts' outputs, and computes terms when the ring has space** | Chosen. An output that belongs to the caller, as in Python, is first copied into pooled memory |
| **An event loop for every four shards** | Chosen. With one shard a node, the count is unchanged |

Replies still pass the node's thread, which decodes only their headers: 0.2 s of CPU time in all 8 nodes and 6 steps.

## Gain

CPU seconds of 6 steps from `perf record`, on 32 cores with a load average of 60 to 170, where wall times mean little. One run each, except for the ranges.
The client's time includes the verification of all tokens, which no change touches.

| | Nodes' threads | Data threads | Client | Of that, `memmove` and `memset` | Nodes' peak memory, GB |
|---|---|---|---|---|---|
| Before | 12.6 | 36.0 | 34.4 | 6.3 | 3.6 |
| The three chosen options | 5.6-5.8 | 31.8-32.0 | 29.2-31.3 | 3.0-3.7 | 3.5-3.7 |
| And one window for all shards | 5.1 | 31.3 | 28.6 | 3.5 | 2.0 |
| A quarter of that window | 5.4 | 32.4 | 27.1 | 2.9 | 1.3 |
| A sixteenth | 5.6 | 32.5 | 26.5 | 2.7 | 1.3 |

The first two columns are the gain of the direct writes, and the client's is that of the late terms. The event loops save no CPU time.
A smaller window saves none in total either, and would make real experts [read their weights more often](expert-batching.md).

The same case on 32 quiet EPYC cores, with the chosen options and one window for all shards. The first row is from an earlier series:

| | Step p50, s | p99, s | Peak memory, GB |
|---|---|---|---|
| Before, four shards | 0.88-0.89 | | 5.3 |
| One shard | 0.95-1.17 | 1.00-1.18 | 1.7 |
| Four shards | 0.66-0.69 | 0.80-0.95 | 2.2 |
| Four shards, half of the window | 0.61-0.65 | 0.74-0.76 | 1.6 |
| Four shards, a quarter of the window | 0.58-0.63 | 0.72-0.75 | 1.3 |

Python, one client of 8 ranks, 1,024 BF16 tokens a rank, identity experts, four data threads, each shard with a whole window. CPU seconds a step, one run each:

| | Nodes | Of that, the nodes' threads | Client | Client's peak memory, GB |
|---|---|---|---|---|
| `exchange`, before; after | 2.52; 2.14 | 0.71; 0.37 | 0.67; 0.71 | 2.5; 2.9 |
| `dispatch` and `combine`, before; after | 2.23; 1.87 | 0.58; 0.26 | 0.60; 0.58 | 3.1; 3.1 |

## Batches

Each shard ends its own batches, and announces only its own remaining rows. The worker therefore started when the first shard had finished, and read most weights twice.
It now also expects as many slots as in the smaller of its last two steps. Experts that sleep 4 ms each, 2x2x2, 32 tokens a rank, 15 steps, one run at a load average of 270:

| | Calls of an expert a step | Step, ms |
|---|---|---|
| One shard | 1.00 | 162-168 |
| Four shards | 1.81 | 297 |
| Four shards, with the estimate | 1.12 | 216 |

## What remains

- The step's time and the copies of a row are the subject of [a later entry](row-copies.md).
- Experts with a high fixed cost are still slower with several shards than with one. Counts that the sources announce for all shards together would be exact.
- The simulator passes a plane's client messages through its node. Only tests with real processes cover the direct writes.
