# Decode latency

## Problem

A pipelined pass of 58 layers took 55 ms with one token on each of 8 machines (`short/decode_8`), and 156 ms with 4 tokens on each of 16 (`short/decode_16`).
The targets are 20 and 68 ms. All figures are from real processes with hidden size 7168, unlimited links and a worker. "Quiet" is 32 idle EPYC vCPUs.

## The floor

| A layer, ms | `decode_8` | `decode_16` |
|---|---|---|
| `experiments/hop_floor.cc` with records of 11,000 bytes: polling, no arithmetic, no client (busy host, p50) | 0.19 | 0.70 |
| MPI over TCP, which has one hop and stores nothing (quiet) | 0.29 | 1.12 |
| The product (quiet) | 0.83 | 2.6 |
| The target, less 5 ms a pass for the last sync and commit | 0.26 | 1.09 |

So `decode_8` would have 70 us beyond the bare sockets for the client, the experts, three merges and the backup.

## One layer of `decode_8`

Each thread wrote timestamps into shared memory. Medians on the quiet host, in us:

| Part | Time | In a layer's chain |
|---|---|---|
| `Submit` for 8 ranks | 24 | Once |
| The node opens the source, routes its token and sends it | 35 | Once |
| A read with its checksum; decoding and requesting an expert; a write | 7; 6; 6 | Three times |
| The worker reads a batch; computes it; writes its terms | 4; 10; 6 | Once |
| A read; a merge; a write | 7; 9; 6 | Three times |
| Rounding; storing and sending the backup; polling all parts of the node | 13; 27; 8 | Once |
| The holder stores that backup, and polls all parts | 25 | Beside it |

The chain adds up to 280 us. The rest is queueing: each node has about 350 us of work a layer, and a token waits for the others at each of its six hops.
The node's three other CPUs were idle. In `decode_16` a node has 1.5 ms of work, of which copies take 370 us, sums 250, the codec 150 and page faults 90. Planning a token takes under 10 us.

## Each change by itself

Pass p50 in ms on the quiet host, two runs each. The switches are in `experiments/decode_switches.patch`. Rows from the fourth on include the second, and those from the sixth on have no splices.

| Change | `decode_8` | `decode_16` | Kept |
|---|---|---|---|
| None | 53, 57 | 148, 164 | |
| Tokens are written before the node polls its other parts, results reach the client before they are stored, and the caller polls | 54, 53 | 148, 161 | Only that a polling client gets its results before the seal |
| The same with a caller that sleeps | 56, 53 | | |
| No non-temporal stores | 57, 50 | 159, 162 | No |
| No splices | 52, 50 | 156, 150 | No |
| No compression | 51, 51 | 147, 149 | No |
| Results and backups are stored only once the node has no open token | 52, 49 | 148, 147 | No |
| Shortest paths; smallest trees | 48, 52; 51, 54 | Not run; 160, 171 | No |
| 20 `pause` instructions before each yield | 49, 49 | 158, 154 | No |
| 15 I/O threads in the client instead of 8, without home CPUs | | 171, 152 | |
| The node and its worker's thread on one CPU | 51, 49 | 136, 133 | |
| **The two on adjacent CPUs** | 43, 46 | 130, 127 | Yes |
| Tokens on one polling plane; on two | 50, 48; 46, 44 | Not run; 145, 137 | |
| **On four polling planes** | 42, 42 | | Yes |

| 2x2x2 with more tokens | 4 | 16 | 32 |
|---|---|---|---|
| Before: inline up to 18 tokens, else on sleeping planes | 112, 115 | 470, 467 | 486, 480 |
| **On polling planes** | 82, 82 | 219, 231 (also with the next row) | 454, 448 |
| and no delay in `ExpertBatcher` | | | 415, 428 |

**The wrong guess** was that wake-ups and the order of work within a round were the limit. By the timeline, reordering should have saved about 100 us a layer; the pass showed nothing beyond the noise.
What counts is the work of the busiest thread, and whether a row stays in one cache: in traces on a busy host, the worker wrote a term in 2 us if the node ran on the same CPU, and in up to 10 otherwise.

## The design

1. A node's threads share one polling deadline, so the planes are awake for as long as the node's thread is.
2. While they poll, every batch goes to the planes. That also leaves the log, reports and commits to a thread that no token passes, except as a worker's reply.
3. If the threads of all nodes and their clients fill the host, each gets a home CPU in its node's block. A client has an I/O thread for each rank that has data threads.
4. All of a node's threads stop polling in a large step, and while the worker computes. They resume 50 ms later; it was 1 s after a batching delay, which slowed the small passes after a large one.

## Beside other programs

The first version was 3 to 6 times as slow as before on a host with a load average of 45. With a poller on every CPU, one busy program always stalls some thread,
and so each layer, yet no thread loses the third of its time that suspends its polling.

| Rule for returning to one polling thread without a home CPU | Result on that host |
|---|---|
| Each node counts the stalls of its threads | 100 ms a pass against 62. The likely cause: a node without stalls kept sending its tokens to the others' sleeping planes |
| **The nodes of a host count together**, in a page that they share since their fork | At a load average of 200 to 300, 290-400 ms against 310-340, with twice the CPU time. With polling that also ends at each slow yield (kept), 510-960 against 870-1,270 |

A stall counts only if input has waited for it, so a caller that computes between passes causes none. A node that is started alone has its own count.
One of several hosts always counts as contended if its threads would fill its CPUs, since [polling starved the network stack](small-step-scheduling.md#where-polling-hurts) before. That rule was not measured.

## Python

In a loop with warm caches, the checks of a call took 15 us, of which 4 searched three CPU tensors for a GPU. Ordinary tensors now skip that search.
An expert's output was passed to a function that pybind11 created for each call; it is now returned.

## Results

Commit b3b4b435, which also has the new sums and worker path, against version 0.4.0. Alternating runs on the quiet host; pass p50 in ms.

| Case | 0.4.0 | Now | Ratio | Target |
|---|---|---|---|---|
| `decode_8` | 61, 64, 54 | 43, 44, 43 | 1.4 | 3 |
| The same, p99 of 300 passes over their p50 | | 1.58 | | 1.3 |
| The same beside 4 busy loops | 59 | 52 | | |
| `decode_16` | 187, 182, 178 | 131, 127, 131 | 1.4 | 2.6 |
| The same beside 4 busy loops | 190 | 157 | | |
| 2x2x2, 32 tokens | 797, 684 | 375, 335 | 2.1 | 3 |
| `small_decode` on 4x4x4 | 168, 157 | 170 | 1.0 | 1.7 |
| Built-in experts from Python, 1 token: after a small pass; after 2 layers of 512 tokens | 53-61; 52-62 | 41-54; 57-63 | | |
| Those 2 layers: after a small pass; after themselves | 273-275; 248 | 102-104; 106-109 | | |

Against that final version, one run each:

| Variant | `decode_8` (43) | `decode_16` (131) | 32 tokens (335-375) |
|---|---|---|---|
| No home CPUs | 50 | | 356 |
| The node's thread beside the client's; a CPU for each plane | 50; 46 | 132; not run | Not run; 340 |
| Two data threads; one, with an I/O thread for each rank | 42; not run | As above; 130 | |
| No splices | 44 | 137 | |

All of these runs skipped the delay in `ExpertBatcher` for cheap calls. With the delay, 32 tokens took 350 ms, so that change was dropped.

`tools/compare_gloo.py`, pipelined, 8 ranks on 8 cores, with four such runs side by side. Speed relative to gloo, of 0.4.0 and now; the target is 3:

| Hidden size | 1 token | 32 | 512 |
|---|---|---|---|
| 2048 | 3.0, 3.1 | 1.0, 1.5 | 0.8, 1.1 |
| 7168 | 2.6, 2.6 | 0.8, 1.2 | 1.9, 2.2 |

On 32 cores, a layer of SwiGLU experts with one token takes 10.3 ms against 10.9. With identity experts it takes 1.13 ms against 1.19, but **27 ms of the cluster's CPU time against 10**:
the planes poll while Python is the limit. In the second after its last step, a cluster with its etcd uses 0.13 CPU seconds (busy host); 0.4.0 uses 0.10 (quiet).

| Two earlier findings, with one and four data threads | 1 | 4 |
|---|---|---|
| Single steps of 16 tokens, ms: p50, p99 of 100 | 6.5, 14.5 | 5.3, 9.7 |
| Experts that sleep 1 ms each, a layer of 1 token, ms | 13.3 | 13.8 |
| The same with 32 tokens; calls of an expert | 49.5; 256 | 63.5; 344 |

## What remains

[Where the time goes](time-decode.md) has later measurements, and the changes for the last two of these.

- With two nodes a CPU nothing was gained. That profile is flat, and about half of its work is in the kernel.
- The last sync and commit take 4.7 ms of a pass, and the first four layers 2 ms more than later ones.
- A worker's replies still pass the node's thread, and each layer polls all parts of the node about four times.
- The first small pass after a large one gains nothing, probably because polling resumes only after 50 ms.
- Costly experts are called 1.3 times a layer with four shards, since each ends its own batches.
