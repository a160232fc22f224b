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
