# The critical path of a decode layer

## Problem

A pass of `decode_8` took 39 ms and one of `decode_16` 120 ms, against limits of 14 and 40 and targets of 28 and 80. [The earlier study](time-decode.md) shows when each phase ends, and what the CPUs do.
It does not show which work a layer waits for. All figures here are from real processes on 32 idle EPYC vCPUs, with spans compiled in, which add a few percent.

`experiments/decode_path.patch` applies to commit 85ec9e70, and has the last study's switches: bits 17, 11, 15 and 3 are the kept changes below, and 4 and 5 the early handoffs.
Its `critical_path.py` follows a layer back from its last row: through a thread's rounds, and then to the thread that sent their input or that had their CPU.
It matches senders by time and size, so it can take a wrong one. The table has means of 60 layers near the median.

## Where a layer waits

| Microseconds on the critical path | `decode_8` | After the changes | `decode_16` | After the changes |
|---|---|---|---|---|
| Socket writes and reads | 116 | 121 | 478 | 440 |
| The worker's rows: grouping, experts, terms | 98 | 51 | 346 | 299 |
| The client's other work: submission, reading, locks, the caller's wake-up | 84 | 54 | 283 | 142 |
| Sums, rounding, storing | 61 | 40 | 250 | 231 |
| The data threads' other work: checksums, queues, requests, replies, routes | 83 | 80 | 426 | 391 |
| The node's thread | 66 | 77 | 138 | 130 |
| Handoffs, and turns on a shared CPU | 45 | 110 | 138 | 154 |
| **The layer** | 558 | 535 | 2,062 | 1,792 |

The columns come from different hosts of one kind, which differ by up to 10%. The later ones have the early handoffs, and not yet the new threshold for splices.
The handoffs of `decode_8` grew as its worker's part shrank. That is probably an error of the matching, which does not know the early flush of a result.

**The chain of handoffs was the wrong suspect.** Before the changes, all of them together took 22 us of `decode_8`, about 2 us each. A design without the node's thread between client and data thread could save at most its 66 us.

| A pass of `decode_8`, ms | |
|---|---|
| 58 typical layers | 31 |
| Slower layers, half of that in the first five | 4 |
| The last commit: syncs and reports 1.6; the root's proposal 0.2 to 0.4; etcd 1.8 to 2.2; applying it 0.7 to 0.9; the client 0.2 | 4 to 5 |

## Each change by itself

As before, each pass of a run draws all switches at random. Change of the layer p50 in percent, and in parentheses that of the pass, for each run. Standard errors are 0.5 to 1, and for passes 0.6 to 1.8.
The runs of `decode_16` with an asterisk have 2.1 and 2.6.

| Change | `decode_8` | `decode_16` | 32 tokens | 4x4x4 |
|---|---|---|---|---|
| **Kept** | | | | |
| The locks between a step's threads spin for 50 us instead of 2 | **-7.1** (-4.6) | **-6.4** (-3.3)* | -3.9 (-3.4) | -4.3 (-1.8) |
| Of that, the session's lock alone, against glibc's adaptive mutex | -2.8 (-1.4) | -0.6 (-1.4) | | |
| A result reaches a polling client before it is stored | -2.8 (-2.3); -0.5 (-0.3) | -1.9 (-1.9); +0.3 (+0.8)* | -0.1 (+0.1) | +0.1 (0.0) |
| A worker's thread keeps its small buffers | -1.3 (-0.5); -1.2 (-1.0) | -0.3 (-0.7); +0.8 (-1.6)* | | +0.3 (+1.9) |
| A data thread splices from 36 KiB on instead of 16 | -1.7 (-0.4) | -1.7 (-1.8) | -0.3 (+0.2) | |
| **Not kept** | | | | |
| The same from 64 KiB on | -0.8 (-0.3) | -1.9 (-0.4) | +2.9 (+2.9) | |
| The first layer's sync and commit are delayed too | -0.6 (-2.9) | -1.1 (-3.0) | | |
| Replies go to the planes before the rest of the node's round | -0.6; -0.9; -0.3 | -1.3; -0.9; +0.2* | | |
| So does a new source | -1.2; -1.4; +0.3 | -0.1; +0.5; +1.2* | | |
| No measurement of the memory, as a bound | -0.1 (-1.1) | 0.0 (-1.0) | | |
| A batch wakes no second thread for a waiting rank | +0.4; +0.2 | -1.3; -1.3 | | |
| A data thread reads once more before it writes | -0.7 | -0.5 | +0.9 | |
| Replies are published in parts of 32 KiB | -0.1 | +0.9 | +0.7 | -1.2 |
| Batches of at most 80 kB | -0.4 | -0.2 | | |
| The node's thread on the worker's CPU | +4.9 | +6.5 | | |
| `pause` between yields; ten times the time slice; shortest paths | +0.6; 0.0; +0.1 | -0.4; -0.5; +0.7 | | |

The locks' gain had been invisible to profiles, since a sleeping thread uses no CPU. A span showed it: the worker's bookkeeping took 12.5 us a call in `decode_16`, and now takes 2.0, with 2.6 of spinning.
All ranks' threads take four locks of the worker for each batch, at nearly the same moment, and two of those were plain mutexes. A holder that has lost its CPU now costs each waiter 50 us of CPU time.

The two early handoffs gained about 0.6% for 50 lines and a second rule on when a plane may take its input. The first layer's commit belongs to the work on commits at full size.

## One token from Python

2x2x2, hidden size 7168, unlimited links. `experiments/python_calls.py` before these changes; p50 in us:

| | Durable `exchange` | Non-durable `exchange` | Durable `submit` and `get_outputs` |
|---|---|---|---|
| One rank, built-in experts | 2,236 | 377 | 269 |
| 8 ranks | 3,275 | 666 | 569 |
| 8 ranks and a Python worker in the same process | 3,991 | 996 | 1,068 |

A traced durable call of 2.5 ms had 0.39 for the exchange, 0.47 for the syncs, 0.13 for the reports, 1.32 in etcd and 0.18 for the outcome. So 72% is one sync and one etcd write, which must follow each other.

The largest part that was Hulmesh's own was the check of NumPy batches: 9 us a rank, before the first token leaves. Ordinary arrays now take a short path, and 8 ranks take 15 us instead of 71 (thread CPU time, on a busy Xeon).
Tensors still take 9 us a rank.

## What stands in the way

- **`decode_16` has 34 ms of work a layer,** or 1.06 ms on each CPU, and its target leaves 1.27. A third is 1,260 socket calls of 8 to 9 us, for 990 records. Its busiest data thread alone has 1.1 ms.
  Nodes may share no memory, and a token already has only about 7 links for its 8 experts.
- **`decode_8` has no part above a quarter.** A layer must take 400 us for the target. Sockets, the worker's rows and the sums take about 275 of those. With nothing stored, a pass took 31 ms before these changes.
- **The first layer takes 1.6 ms,** since every thread sleeps and the batch stays on the node's thread, and the last commit takes 4 to 5.
