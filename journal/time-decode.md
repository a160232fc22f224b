# Where the time of a decode pass goes

A pass is 58 pipelined layers with FP8 tokens, client-hosted experts, unlimited links and synced results. All figures are from real processes. Unless a section says otherwise, they ran
on 32 idle vCPUs of a Zen 3 EPYC with AVX2. `experiments/decode_spans.patch` applies to commit 0c95d9e5: each thread writes the start and end of its work into shared memory, and switches select variants.

[The critical path](decode-handoffs.md) has later measurements and changes.

## Time and limit

| | `decode_8`: 2x2x2, 1 token | `decode_16`: 4x4x1, 4 tokens | 2x2x2, 32 tokens | `small_decode` on 4x4x4 |
|---|---|---|---|---|
| Hidden size | 7168 | 7168 | 7168 | 1024 |
| Pass p50 of 4bc7132, ms | 62, 63, 65 | 180, 183, 185 | 744, 726, 760 | 168, 162, 167 |
| Of 1bad9a15, in turn with those | 40, 42, 42 | 123, 126, 137 | 339, 324, 335 | 168, 168, 165 |
| Ratio; target | 1.5; 3 | 1.4; 2.6 | 2.2; 3 | 1.0; 1.7 |
| Of f8e2b6e7, on another host and without 4bc7132 | 38, 45, 39 | 133, 124, 138 | 340, 341 | 146, 149, 155 |
| Its layer p50, us | 489, 553, 488 | 2034, 1820, 2013 | 5429, 5436 | 2087, 2089, 2234 |
| Bare sockets: a layer's hops, polling (`experiments/hop_floor.cc`), us | 165 | 600 | Not run | 650 on Zen 5 |
| All threads' work in a layer over 32 CPUs, us | 120 | 950 | 2,690 at e1af72a4 | 1,090 |
| The busiest data thread or node; the busiest client thread, us | 157; 155 | 998; 660 | Not run | 846; 418 |
| MPI over TCP: a layer with one hop, nothing stored, us | 290 | 1,120 | 2,260-2,500 | Not run |
| **The limit of a pass:** 58 layers of bare sockets, one sync and one commit, ms | 14 | 40 | | About 45 |

Commit f8e2b6e7 has the first four changes [below](#each-change-by-itself). 1bad9a15 also has the fifth, and a larger batch of writes that slowed 4x4x4 and was then removed.
The code after that removal was not timed on an idle host. The bare sockets and MPI are earlier measurements.

## One layer

Microseconds after the call at which half of the machines, 90% and the last one had reached each point. "Typical" is the median of 30 layers around the 40th percentile.
This table and the next are from the patch with those four changes.

| | `decode_8`, typical | Slowest 1% | `decode_16`, typical | Slowest 1% | 4x4x4, typical | Slowest 1% |
|---|---|---|---|---|---|---|
| `Submit` returns | 24 | 26 | 48 | 50 | 118 | 236 |
| The node has the call | 38, 45, 50 | 37, 46, 63 | 71, 80, 96 | 71, 83, 105 | 153, 232, 288 | 413, 678, 3645 |
| It has queued its first token | 69, 84, 93 | 135, 370, 467 | 130, 157, 187 | 138, 172, 256 | 196, 273, 322 | 536, 947, 2715 |
| The worker has its last request | 164, 183, 199 | 664, 819, 847 | 897, 1213, 1319 | 826, 989, 1312 | 907, 1150, 1407 | 4398, 4725, 5118 |
| The shards have its last term | 260, 319, 352 | 772, 1185, 1742 | 1127, 1447, 1605 | 1035, 2272, 9402 | 1108, 1414, 1661 | 4540, 4825, 5218 |
| The source has its last sum | 392, 430, 455 | 1176, 1380, 1786 | 1639, 1808, 1862 | 5710, 9675, 9829 | 1721, 1891, 1990 | 5166, 6570, 6656 |
| The client has that row | 404, 443, 468 | 1208, 1740, 1799 | 1685, 1838, 1883 | 5755, 9849, 9931 | 1844, 1969, 2024 | 6423, 6646, 6708 |
| The caller has the outputs | 483 | 1810 | 1907 | 10005 | 2048 | 6765 |

## What the CPUs do in a typical layer

Percent of 32 CPUs. Waiting is polling: the thread waits for a record, or for its turn on a CPU. It includes the data threads' own loops, which had no span.

| | `decode_8` | `decode_16` | 4x4x4 |
|---|---|---|---|
| Socket reads and writes (count; us each) | 7.4 (196; 5.9) | 17.5 (1,349; 7.9) | 23.4 (4,078; 3.8) |
| Checksums, copies into queues and rings, routes | 3.9 | 9.5 | 8.8 |
| Sums and rounding | 2.2 | 5.5 | 3.2, with the storing |
| The client: reading requests, experts, terms, rows | 5.2 | 9.7 | 6.1 |
| Storing results and backups, on the nodes' and data threads | 0.9 | 2.0 | |
| Event loops, control, and messages between a node's threads | 4.9 | 5.8 | 11.6 |
| Waiting | 75 | 50 | 47 |

No thread waits for a disk before the pass's end.

## Why the last were last

| Case | Cause |
|---|---|
| `decode_8` | A chain: 6 hops of about 35 us, and 150 us in which the hottest rank's worker computes its rows one after another and its node passes them on |
| `decode_16` | More work: the hottest machine has a data thread of 1,000 us and a worker of 660 us on one CPU, and each token of that shard waits for the worker's batches at each hop |
| 4x4x4 | Waiting for a turn: two nodes and, on every second CPU, the thread of four workers take turns, and a token needs such a turn at each hop |
| 32 tokens | The worker's one thread: 1.7 ms of a layer of 2.8 ms, on Zen 5 beside other programs |
| The first four layers of a pass | All threads wake and move to their CPUs, and the first layer's sync and commit run beside the next ones. They take 2, 4 and 6 ms more than four later layers in the three cases above |
| Other slow layers | One machine stands still for up to 8 ms. The cause was not traced; in earlier runs the vCPUs waited 7% of the wall time for a host CPU |

## Was 4x4x4 slower than at 4bc7132?

Earlier runs had 175, 170 and 199 ms against 169. In turn on one host, 4bc7132 now took 183, 178 and 166 ms, and 0c95d9e5 took 167, so the difference was within the noise of single runs.
`perf stat` over 580 layers, with the cluster's start, on Zen 5 beside other programs:

| A layer | 4bc7132 | 0c95d9e5 |
|---|---|---|
| `sendmsg`; `recvfrom` | 2,286; 2,056 | 2,260; 2,021 |
| `futex` | 587 | 575 |
| `pwritev`; `fdatasync` | 18; 8.9 | 18; 8.6 |

One cost had been added: to name a step's limit, each call read `/proc/thread-self/schedstat` twice for each of up to two threads, once before its first token. It is gone while the node polls.
Commits were not the cost: the layers of a pass share two or three.

## Each change by itself

Two runs of one program differ by 10%, which had hidden every gain of 5%. So the patch now draws all switches at random for each pass of one run, and a robust regression of the logarithm of the time
gives each one's effect. 70 to 190 passes resolve 2 to 3%. Each effect is the mean over the settings of the other switches.

Change of the pass p50 in percent, and in parentheses that of the layer p50. The bit is the patch's switch. The standard errors are 3.0, 2.5, 2.4 and 1.7.

| Bit | Change | `decode_8` | `decode_16` | 4x4x4 | 32 tokens |
|---|---|---|---|---|---|
| | **Kept** | | | | |
| 23 | No early write of 32 KiB while the sync is deferred | +0.1 (-2.3) | **-5.8** (-6.9) | -4.2 (-4.8) | +4.4 (+1.8) |
| 26 | No read of `/proc` while the node polls | -2.5 (-1.5) | +3.4 (+3.2) | -2.5 (-1.5) | |
| 5 | The caller polls while its I/O threads do | -1.0 (-2.7) | +0.5 (-0.5) | -1.4 (-0.5) | |
| 1 | Waiting input is taken before the yield; kept only where no nodes share a CPU | -0.2 (-1.1) | -1.9 (-1.3) | +3.7 (+4.3) | +1.9 (+1.5) |
| 22 | The plane on the worker's CPU gets 3 small tokens in 8 | | **-6.6** (-6.8) | | |
| | **Not kept** | | | | |
| 24 | The writer wakes for four writes; see below | -1.6 (-0.9) | -5.6 (-6.2) | -0.5 (-4.3) | 0.0 (-0.3) |
| 0 | The commit of a pass's first layer is delayed too | -2.2 (-0.9) | | **-7.0** (-3.5) | |
| 27 | And its sync | -4.2 (-1.0) | | | |
| 16 | 90 `pause` instructions and three checks between two yields | -1.6 (-1.1) | -3.0 (-1.2) | -1.7 (-1.5) | -3.8 (-3.3) |
| 6 | Five times the time slice | -3.2 (-3.8) | | -1.4 (-0.5) | |
| 12 | No splices | +1.3 (+1.2) | -3.7 (-3.1) | | +5.1 (+3.5) |
| 13 | No non-temporal stores | | -2.2 (-1.4) | | |
| 11 | Smaller and deeper trees | | -2.1 (-0.4) | +2.8 (+3.0) | |
| 18 | A node that starts to poll wakes its data threads | -1.9 (-1.2) | | | |
| 4 | Each worker on the CPUs of the next node | -0.9 (+0.3) | -0.1 (0.0) | | -2.9 (-2.0) |

The small gains are larger on Zen 5 beside other programs, at a load average of 100 or more. Change of the layer p50 in percent, with its standard error:

| Change | Case | |
|---|---|---|
| The caller polls, and restores its time slice afterwards | `decode_8` | -6.0 (1.9) |
| Waiting input before the yield | `decode_8`; `decode_16` | -4.5 (2.4); -5.9 (3.4) |
| No read of `/proc` | `decode_8` | -2.8 (4.3) |
| No early write | `decode_16`; 4x4x4 | -12 (2.6); 0.0 (4.2) |
| No write at all before the sync, as a bound | `decode_16` | -18 (3.4) |
| 3 tokens in 8 | `decode_16` | -3.8 (2.6) |
| Not kept: shortest paths; the caller writes to 8 rings itself; no home CPUs | 4x4x4; `decode_8`; `decode_8` | +17 (11); +3.1 (2.4); +5.3 (2.7) |

In whole runs on the idle host, a client thread for two ranks instead of four took 161 and 155 ms on 4x4x4, against 159 and 155. `decode_8` took 38, 38 and 39 ms with two, three and four data threads.
With nothing stored, it took 30 ms and `decode_16` 105.

**The wrong guess** was that storage was off the layer's path, since no thread waited for a disk and `--no-fsync` changed nothing. But the log shortens its writes toward the end of each copy, for a sync
that a pipelined layer never gets. `decode_16` made 20 writes a layer. Each woke a thread that displaced a polling one, at the end of the layer, and all their interrupts went to one CPU.

**The second wrong guess** was that the gains of bits 23 and 24 add up. Both make the writes larger, so each gains mostly without the other. With both, a node holds up to 512 KiB, which is all that it stores
in a pass on 4x4x4, and the last sync writes it. With bit 23 set throughout, on the busy host, bit 24 lengthened the acknowledgement by 34% on 4x4x4 and 20% in `decode_16`, and the pass by 5% and 0%.

**The first layer's commit** costs 2 to 7% of a pass, and still happens at once. The link prober takes its timeout from the shortest of three intervals between outcomes. With one commit a pass, each of those would include the
pause before the pass, so a fault would stall an occasional pass for longer. The prober would first need the steps' own times.

## Hard cases after these changes

| Case | Before | After |
|---|---|---|
| Longest step beside a paused machine; a cut link, ms (idle host, first four changes) | 22-27 in earlier runs | 26; 27 |
| `short/fast`; `short/fast_client`, p50 in s (the same, with other work on large steps) | 0.39-0.49; 0.50-0.56 | 0.34; 0.46 |
| `tools/compare_gloo.py` at hidden size 7168, over gloo's speed: 1 token; 32 | 7.4, 6.0; 2.2, 1.9 | 6.8, 7.1; 2.2, 2.0 |
| A layer of one token with SwiGLU experts on 8 cores, ms; the ranks' CPU ms | 11.8, 11.9; 42, 43 | 10.9, 11.4; 41, 43 |
| `experiments/decode_cases.py`: 1 token after itself; after 512 tokens, ms | 44; 55 | 37; 44 |
| 512 tokens after themselves; after 1 token; 57 tokens on one rank, ms | 100; 84; 157 | 92; 84; 173 |
| CPUs of the idle cluster with its etcd | 0.18 | 0.12 |

The last five rows are from Zen 5 at a load average near 100, with the first four changes; the last three are single runs.

## What stands in the way

- **`decode_16` has nearly as much work as its target allows:** 30 ms of CPU time a layer, or 0.95 ms on each CPU, against a target of 1.09 ms. The work is flat: sockets 35%, the client 19%, copies and
  checksums 19%, loops and control 12%, sums 11%. With nothing stored, a pass still takes 105 ms.
- **4x4x4 has 1.09 ms of work on each CPU, against a target of 1.5 ms a layer,** and 44% of it is in 4,078 socket calls. A write carries only 1.7 records. Fewer writes would need a wait at each hop, which was not tried.
- **`decode_8` is a chain** of 6 hops and 8 handoffs between threads. The bare sockets take 165 of the 290 us that its target leaves, and the hottest worker 150.
- **A quarter of a pass of `decode_8` is outside its typical layers:** 4 to 5 ms for the last sync and commit, 2 ms in the first layers, and stalls.
- **The p99 of 300 passes of `decode_8` is twice their p50** (88 against 45 ms), and was not improved. In that run the vCPUs waited 4.2 s of 56 for a host CPU, and each layer needs all of them.
- Eight real hosts were about 10% slower than with 4bc7132. That was not measured again, and no cause is known.
- The next steps with a measured gain are the first layer's commit and sync (2 to 7%), and the pause between yields (2 to 4%).

## Earlier attempts

All of these have hidden size 7168, except `small_decode`.

### After the first changes

Commit f8986801 has no system calls between a node's polling threads, and [no wait for a batch in the node](expert-batching.md#the-node-no-longer-waits). Pass p50 in ms, on two hosts of the same kind:

| | `decode_8` | `decode_16` | 32 tokens | `small_decode` on 4x4x4 |
|---|---|---|---|---|
| 4bc7132 | 63, 64 | 178, 188 | 765 | 169 |
| e1af72a4 | 44, 44 | 134, 150 | 378 | 175 |
| f8986801, on the second host | 42, 45 | 132, 144, 164, 165 | 357, 378 | 170, 199 |

So neither change shows in these cases. A layer of `small_decode` has 46 ms of work in 2,200 socket writes, 2,000 reads and 1,300 rounds, or 1.4 ms on each CPU, and takes 2.4 ms.

### What did not help

Layer p50 in us on the same kind of host. Each variant ran in turn with the unchanged program; lists are single runs. The switches are in the version of `experiments/decode_spans.patch` at commit 0c95d9e5, which applies to e1af72a4,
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

### Hard cases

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

### On a faster processor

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
