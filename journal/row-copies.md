# Copies of rows between a node and its client

## Problem

With [data threads](data-threads.md), a step with a worker took 0.66 s, and one with built-in experts 0.39 s. The goal was to cut the 359 kB that are copied for each token to 100 kB.

The case is `hulmesh bench --torus 2x2x2 --tokens 4096 --hidden 7168 --link-rate unlimited --optimize 0 --retain-steps 2 --expert-mode client`. All figures are from real processes.
The *quiet host* has 32 vCPUs of Zen 3; the *busy host* has 32 of Zen 4, at a load average of 50 to 300.

## Profile

CPU microseconds a token on the busy host, from `perf`, before any change:

| Where | Total | Largest parts |
|---|---|---|
| Data threads | 243 | Sums 57, sockets 54, copies 36, codec 26, hash 9 |
| Client | 108 | Expert 37, weighting into the ring 26, grouping 16 |
| Node's threads and disk | 41 | |

The count of copies misleads. Serializing 53 kB into a message that stays in L1 took 3 us; weighting 115 kB from an output of many megabytes into the ring took 26. What costs is a byte that
leaves the core's cache. About 420 kB a token do, and the quiet host copies 41 GB/s of cold memory, which is 0.34 s a step. So I removed cold passes first.

Both the grouping and the weighting also ran under the connection's lock: 0.2 s a step for a rank of mean load.

## Options

| Option | Verdict |
|---|---|
| **Request rows stay in the ring until a thread groups them** | Chosen. Merging batches no longer copies. Rows that fill three quarters of the ring are moved out, so a blocked expert stops no other message |
| **Batches of 1 MiB and the small window, if calls are cheap** | Chosen; see below |
| **Replies reserve their part of the ring, and are written outside the lock** | Chosen, with spinning locks for the ring's other writers |
| **A source starts when a thirteenth of its rows has arrived** | Chosen; see below |
| **A message's head and row go to the ring separately** | Chosen. It removes 53 kB of copies, but only about 3 us |
| **Two-call terms use the replies' queue and pooled memory** | Chosen. `submit_combine` had copied each term to the heap: 55 of the client's 159 us were that copy, page faults and `munmap` |
| Referencing received sums | Not built. Their copy reads hot bytes and takes 2-4 us. The kernel would write into cold buffers instead |
| Referencing the worker's terms in the ring | Not built. A sum waits about as long as the ring lasts, 11 ms, so many would be moved anyway; at most 6 us |
| Experts that write into the ring | Not built. A hole would hold back heartbeats during a slow call, and the weighting needs its pass anyway |
| A pair of rings for each data thread | Not built. Dividing the replies and its wake-ups take about 15 us |
| **Failed:** two-call replies in the order of token indexes, not source by source | Combine took 283-294 ms instead of 295-310; with one thread a node, 425-504 instead of 388-497 |

## Small batches

Quiet host, median of three steps, one run each, before the reservations and the early start. The window is that of one shard.

| Batch; window | 2x2x2, ms | CPU us a token: nodes; client | 3x3x3 with 512 tokens, ms |
|---|---|---|---|
| All waiting rows; 4 MiB | 630-770 | 343-408; 159-167 | 347 |
| 0.5 MiB; 4 MiB | 874 | 378; 155 | 354 |
| 0.25 MiB; 1 MiB | 645 | 321; 118 | |
| 0.5 MiB; 1 MiB | 608 | 325; 120 | 311 |
| 1 MiB; 1 MiB | 564 | 306; 117 | 288 |
| 4 MiB; 1 MiB | 678 | 340; 130 | |

I had expected small batches to gain by themselves. They need the small window too, or the backlog overflows both rings.

Real experts [need large batches](expert-batching.md), so the worker decides, and tells its node in each reply. A source follows its own machine's worker.

| Rule for "cheap" | Result |
|---|---|
| The mean time of a row, and the regression's cost of an expert | It missed the benchmark's expert on both hosts: preemptions dominate the means |
| The time of a row in any batch | Not built. A GPU's fixed cost hides in a large batch, so it would alternate |
| **One call of about 1 MiB that took less than 0.35 ms, within 64 such calls** | Chosen. Noise only lengthens a call, and a call that short has no fixed cost worth sharing |

## The early start

The first result came 22 ms after the submission, when the upload ended. A router sends its tokens in random order, so any of them could lack its row.

| Option | Verdict |
|---|---|
| Upload in the router's order | Not built. The client would need that order, for each shard |
| Draw each token among those that have arrived | Not built. The router's sample of a batch would be its last rows |
| **Two parts, each in random order: the rows that had arrived, and the others** | Chosen. Twelve thirteenths of the order stay random |

A client that pauses in its upload would now have kept a retiring placement in use. A source that only waits for rows therefore reports none, and routes the rest on the current one.

Simulated batches are too small to start early. With the threshold at one byte and messages of 256 bytes, 1,500 seeds had no violation.

## Result

Busy host, at a load average of 200 to 280, alternating with 0.4.0. A range covers the medians of three runs, or the means of two for Python. The final state has not run on the quiet host.

| Case | 0.4.0, ms | Now | CPU us a token: nodes; client |
|---|---|---|---|
| The case above | 1,364-1,479 | 759-819 | 237 to 209; 101 to 97 |
| 3x3x3, 512 tokens | 561-580 | 462-512 | 448 to 371; 172 to 122 |
| Python, NumPy, `expert_fn` | 825-958 | 463-486 | 250 to 217; 128 to 114 |
| PyTorch, `batched_expert_fn` | 814-870 | 450-452 | 255 to 214; 116 to 85 |
| `dispatch` and `combine` | 903-938 | 606-616 | 278 to 249; 118 to 95 |
| DeepEP's `Buffer` | 1,007-1,059 | 534-695 | 290 to 235; 136 to 93 |

Python has 8 processes with 2,048 BF16 tokens each, and identity experts. These gains include the data threads and the new sums.

Calls of `memcpy` with at least 1 KiB move 295 kB a token instead of 372, of which 198 instead of 275 are in the nodes. With built-in experts it is 177 instead of 205.

| Change by itself, busy host | Effect |
|---|---|
| Two-call terms | The client's 151 us a token became 113 |
| Reservations and spinning locks, with the early start | 931 against 967 ms, which is within the noise |
| The early start, built-in experts | The first result comes after 21 ms instead of 31-37. The step's 776-789 ms against 777-878 are within the noise: that host has no idle CPU to fill |
| A window of 2 MiB for a data thread | 636-697 ms against 758-856, at equal CPU time. With built-in experts on the quiet host, 0.25, 0.5, 1 and 2 MiB gave 417, 363, 353 and 339 ms |
| **Failed:** non-temporal stores for the terms | 752-778 ms against 758-856, at equal CPU time. The further pass costs what the stores save |

## What remains

- Held sums are the largest copy, 80 kB a token. Only a relay that knows which contribution comes last could avoid some.
- A two-call step copies each received row twice in the client, since its order is known only at the barrier, and each term once more in the node, which keeps it for repairs.
- The node's thread still copies the batch and divides the replies.
