# Where the time of a decode pass goes

A pass is 58 pipelined layers at hidden size 7168, with FP8 tokens, client-hosted experts, unlimited links and synced results. All figures are from real processes on 32 idle
vCPUs of a Zen 3 EPYC with AVX2. `experiments/decode_spans.patch` applies to commit e1af72a4: each thread writes the start and end of its work into shared memory, which slows a layer by 3 to 10%.

## Time and limit, at commit e1af72a4

| | `decode_8`: 2x2x2, 1 token | `decode_16`: 4x4x1, 4 tokens | 2x2x2, 32 tokens |
|---|---|---|---|
| Pass p50, ms; that of commit 4bc7132 | 44; 63 | 134-150; 178-188 | 378; 765 |
| Layer p50, us | 520 | 1,910-2,040 | 6,210 |
| Bare sockets: the same number of hops with 11,000 bytes, polling (`experiments/hop_floor.cc`), us | 165 | 600 | Not run |
| All threads' work in a layer over 32 CPUs, us | 140 | 990 | 2,690 |
| The work of the busiest CPU, us | 330 | 1,660 | About 5,000 |
| MPI over TCP: one hop, nothing stored, us | 290 | 1,120 | 2,260-2,500 |

The limit of a pass is 58 times the third row plus one sync and one commit, which take 4.7 ms: 14 ms for `decode_8`, and 40 ms for `decode_16`.
The busiest CPU's work is the sum of the busiest threads that have it as their home, so it is an upper bound.

## One layer

Microseconds after the call at which half of the machines, 90% and the last one had reached each point. "Typical" is the median of 30 layers around the 40th percentile.

| | `decode_8`, typical | Slowest 1% | `decode_16`, typical | Slowest 1% | 32 tokens, typical | Slowest 1% |
|---|---|---|---|---|---|---|
| `Submit` returns | 25 | 35 | 56 | 63 | 66 | 104 |
| The node has the call | 39, 45, 46 | 48, 130, 233 | 80, 90, 138 | 84, 96, 102 | 119, 145, 171 | 156, 207, 209 |
| Each shard has queued its first token | 74, 83, 85 | 133, 282, 404 | 138, 176, 442 | 150, 175, 300 | 424, 621, 781 | 475, 748, 759 |
| The worker has its last request | 174, 194, 208 | 681, 1778, 1811 | 897, 1114, 1241 | 739, 1011, 1185 | 1533, 1718, 1798 | 5166, 5615, 5706 |
| It has written its last term | 237, 290, 305 | 716, 2136, 2612 | 976, 1237, 1403 | 961, 1439, 4055 | 3243, 3768, 3907 | 6101, 7133, 7439 |
| The shards have that term | 276, 329, 352 | 889, 2294, 2907 | 1054, 1372, 1528 | 1100, 3238, 9963 | 3659, 4367, 4722 | 6367, 7851, 9168 |
| The source has its last sum | 412, 461, 490 | 1530, 2776, 3312 | 1642, 1775, 1859 | 7192, 10074, 10267 | 5378, 5566, 5622 | 9421, 9791, 9968 |
| The client has that row | 424, 478, 504 | 1573, 2800, 3404 | 1671, 1818, 1882 | 7331, 10268, 10337 | 5403, 5605, 5652 | 9486, 9838, 10027 |
| The caller has the outputs | 561 | 3460 | 1930 | 10413 | 5699 | 10070 |

## What the CPUs do in a typical layer

Percent of 32 CPUs. The rest is polling: the thread waits for a record, or for its turn on a CPU.

| | `decode_8` | `decode_16` | 32 tokens |
|---|---|---|---|
| Socket reads and writes (count; us each) | 6.7 (194; 6.2) | 16.2 (1,291; 7.8) | 9.8 (1,889; 9.4) |
| Checksums, copies into queues and rings, routes | 3.5 | 10.5 | 9.7 |
| Sums and rounding | 2.3 | 6.1 | 7.6 |
| The worker: reading requests, experts, terms | 4.5 | 9.6 | 12.9 |
| Storing results and backups, on the nodes' and data threads | 1.0 | 1.7 | 1.7 |
| Event loops, control, and messages between a node's threads | 6.9 | 9.1 | 5.7 |
| Waiting | 75 | 47 | 53 |

No thread waits for a disk before the pass's end.

## Why the last were last

| Case | Cause |
|---|---|
| `decode_8` | A chain: 6 hops of about 40 us, and 100 us in the worker of the hottest rank, which computes its rows one after another |
| `decode_16` | More work: the hottest machine has a data thread of 1,000 us and a worker of 660 us on one CPU, and each token of that shard waits for the worker's batches at each hop |
| 32 tokens | The phases do not overlap. The shards hold the requests until the dispatch ends, then the workers compute for 2.2 ms beside idle data threads. Two of the four shards share a CPU |
| The slowest 1% | A pass's first layer, which wakes all threads and moves them to their CPUs. In `decode_16` a shard may also hold its requests for 10 ms, since its last step was long ago |
| Other slow layers | The hypervisor: in the runs of `decode_16`, the vCPUs together waited 7% of the wall time for a host CPU, and each layer needs all of them |

## After the first changes

Commit f8986801 has no system calls between a node's polling threads, and [no wait for a batch in the node](expert-batching.md#the-node-no-longer-waits). Pass p50 in ms, on two hosts of the same kind:

| | `decode_8` | `decode_16` | 32 tokens | `small_decode` on 4x4x4 |
|---|---|---|---|---|
| 4bc7132 | 63, 64 | 178, 188 | 765 | 169 |
| e1af72a4 | 44, 44 | 134, 150 | 378 | 175 |
| f8986801, on the second host | 42, 45 | 132, 144, 164, 165 | 357, 378 | 170, 199 |

So neither change shows in these cases. A layer of `small_decode` has 46 ms of work in 2,200 socket writes, 2,000 reads and 1,300 rounds, or 1.4 ms on each CPU, and takes 2.4 ms.

## What did not help

Layer p50 in us on the same kind of host. Each variant ran in turn with the unchanged program; lists are single runs. The switches are in `experiments/decode_spans.patch`
and, below the second "Unchanged", in `experiments/polling_workers.patch`, which applies to commit f8986801.

| Variant | `decode_8` | `decode_16` | 32 tokens |
|---|---|---|---|
| Unchanged, at e1af72a4 | 519, 517 | 1914, 2036 | 6212 |
| Trees of the fewest hops | 524, 535 | 1988, 2275 | |
| Ordinary stores into the link queues | 519, 523 | 1887, 2079 | 6408 |
| And splices from 6 KiB on; no splices | 506, 545; 523, 538 | 2274, 2068; 2134, 1981 | |
| Five times the time slice | 512, 529 | 2105, 1967 | 6246 |
| All tokens on one data thread with a CPU of its own | 544, 570 | 2448, 1917 | |
| No data threads, and a client thread for each rank | 746, 737 | 2138, 2044 | |
| No syncs; nothing stored | 507, 506; 479, 478 | 2104, 1904; 2100, 1744 | Not run; 5607 |
| Unchanged, at f8986801: no system calls between a node's threads, and no wait for a batch in the node | 498, 524 | 2106, 2526, 2304, 1958 | 6048, 5831 |
| A CPU for each of four data threads, shared with the node's and the client's | 513, 536 | | 6261, 6305 |
| And a second polling thread of the worker in each node's block | 517, 522 | 2005, 2202, 2522, 1906 | 5411, 5366 |
| And one on each CPU | 548, 594 | | 5593, 5824 |
| And those take any rank's requests that have waited 20 to 60 us | 554, 582 | 2111, 3249, 2141, 1848 | 5826, 5598 |
| And batches of at most 60 KiB (`decode_16`) or 256 KiB | | 2363, 2912, 2304, 2099 | 5489, 5730 |
| Non-temporal stores into the client's rings; with 32 tokens, on top of a worker's thread on each CPU | 491, 642 | 2310, 2482, 2089, 1995 | 5319, 5254 |
| `poll` instead of `epoll` on the data threads | 518, 514 | 2115, 2346, 2093, 1865 | |
| A data thread reads before it yields | 497, 535 | 2272, 2689, 2096, 2072 | |
| It writes its links before its client | 535, 559 | 2300, 2412, 2075, 1954 | |
| The caller polls, with a short time slice | 529, 578 | 2126, 2395, 2184, 1965 | |
| 40 `pause` instructions before each yield | 512, 638 | 2153, 2603, 2137, 2001 | |

**The wrong guess** was that balancing the hot machine's worker would give a fifth. The worker's threads did share the rows, but the same work then cost more:
the worker's 8.1 ms a layer instead of 6.0, and the data threads' 24.5 instead of 22.0. A row of 14 KiB moves between two vCPUs in 1.1 us if they share an L3 cache, and otherwise in 3.6 us; half of the pairs do not.
The second polling thread gains 9% with 32 tokens and nothing elsewhere, for about 90 lines and one more polling thread a rank, so it was not kept.

The second wrong guess was that the system calls between a node's threads mattered. Without them, the data threads' loops took 1,602 us a layer instead of 1,659.

## Hard cases

`experiments/decode_cases.py`: one Python client, built-in experts, 2x2x2 with four data threads, on 32 Zen 5 vCPUs beside other programs (load average 90 to 320). Pass p50 in ms.

| Case | 4bc7132 | Before | After |
|---|---|---|---|
| 57 tokens on one rank and 1 on the others | 156, 177, 164 | 840, 739, 710 | 155, 157 |
| 1 token after a pass of 1 token; after two layers of 512 | 44; 39 | 38, 40; 64, 69 | 35, 45; 35, 54 |
| Two layers of 512 tokens after themselves; after a small pass | 168; 159 | 86, 88; 74, 79 | 69, 84; 66, 75 |
| CPUs of the idle cluster with its etcd, in the 2 s after its last step | 0.10 | 0.09-0.13 | 0.10-0.16 |

| Change | Cause | Its gain by itself |
|---|---|---|
| `SCHED_BATCH` only if nodes share CPUs | Beside busy programs the data threads sleep, and a batch of over 18 tokens goes to them. Each hop then waited for a time slice | The first row. A layer of 32 tokens on each rank: 7.2 and 8.7 ms to 4.1 and 4.4. A short time slice added nothing. With SwiGLU experts on 8 cores, no change beyond the noise |
| A small batch ends the pause of polling after a large step | The pause of 50 ms was as long as the small pass | The second row |

**Not kept:** a node that starts to poll wakes all its data threads, so that the second layer of a pass need not wake them one hop after another. On the busy host,
layers 2 to 5 of `decode_8` then took 3.2 and 3.3 ms together, against 2.1 and 3.1 without.

With eight hosts on loopback addresses and 2.5 ms a hop, a layer of `decode_8` has 903 TCP segments in 244 packet buffers with commit 4bc7132. It now has 920 in 253 on the node's thread, and 957 in 302 on four
data threads, whose connections are used too rarely to carry each other's acknowledgements. Hosts with four cores use the node's thread, so more packets do not explain why eight such hosts ran a pass about 10% slower than with that commit.

## On a faster processor

Commit 5096840f against 4bc7132, in turn on 32 Zen 5 vCPUs beside a few other programs (load average 8 to 25). Pass p50 in ms, and in parentheses the layers' p10 in us:

| | `decode_8` | `decode_16` | 32 tokens | `small_decode` on 4x4x4 |
|---|---|---|---|---|
| 4bc7132 | 41, 38, 37, 36 (350-379) | 120, 130, 123, 123 (1,304-1,424) | 546, 488 | 190, 134 |
| 5096840f | 46, 56, 40, 33 (272-345) | 100, 136, 158, 207 (1,027-1,173) | 280, 261 | 170, 149 |

The undisturbed layers are a fifth faster, but **the passes of `decode_8` and `decode_16` are not, and vary more**. One thread is fast enough here, and 48 or 64 polling threads need every CPU,
so any other program delays them. Only the batch of 32 tokens keeps its gain.

`tools/compare_gloo.py` on 8 of these cores, pipelined, relative to `gloo_ranks`:

| Hidden size | 1 token | 32 | 512 |
|---|---|---|---|
| 2048 | 4.2 | 1.7 | 1.1 |
| 7168 | 4.1 | 1.6 | 2.6 |

## What stands in the way

- **`decode_16` has as much work as its target allows:** 32 ms of CPU time a layer, or 0.99 ms on each CPU, against a target of 1.09 ms. The hottest machine has 1.5 times the mean.
  The work is flat: sockets 31%, copies and checksums 20%, the worker 18%, loops and control 17%, sums 12%.
- **`decode_8` is a chain** of 6 hops and 8 handoffs between threads. The bare sockets take 165 of the 260 us that its target leaves, and no part of the rest exceeds 100 us.
- **A quarter of a pass of `decode_8` is outside its typical layers:** the sync and the commit, the first layers, and stolen vCPUs.
- The step with the best estimate is a pair of rings and a worker's thread for each data thread, on the same CPU. A row would then stay in one L2 cache from the socket to its sum, and no reply would pass the node's thread.
  By the times of those copies, that removes 11% of the work of `decode_16` and 20% with 32 tokens. `LoadExperts` would have to follow the cancelled requests of all rings.
