# Where the time of a step on fast links goes

All figures are from real processes at hidden size 7168, with FP8 tokens, two synced copies and every token verified. *Fast*, *client* and *ring* are `short/fast`, `short/fast_client` and `short/ring_10gbit`, with 6 or 8 steps.
The *quiet host* has 32 vCPUs of Zen 3 with AVX2, and ran nothing else. Its hypervisor withheld 4 to 95% as much CPU time as a run used, which made the same binary up to twice as slow, so only neighboring runs compare.
The *busy host* has 32 vCPUs of Zen 5 at a load average of 30 to 200, where only CPU times and counts mean something.

## Result

Quiet host, three runs that alternate with 4bc7132, with at most 2 s of stolen time each. Its runs had 3 steps, and the others 5 or 7. The client case still had the delay of small rounds from its first round on.

| ms | 4bc7132 | Now | Result | Target |
|---|---|---|---|---|
| Fast, p50 | 841, 1,054, 778 | 299, 326, 301 | 2.8, 3.2 and 2.6 times as fast | 3 |
| Client, p50 | 1,130, 1,013, 1,123 | 446, 449, 457 | 2.5, 2.3, 2.5 | 3 |
| 3x3x3, client, p50 | 345, 336, 329 | 286, 261, 271 | 1.2, 1.3, 1.2 | 1.6 |
| Ring, p50 | 634, 627, 557 | 155, 170, 192 | 1.5, 1.6 and 1.8 times its busiest link | |
| Ring, slowest step, which is the first | 736, 749, 699 | 212, 253, 258 | 2.0, 2.3, 2.4 | 2 |
| Fast: the nodes' CPU us a token; the client's | 211-267; 51-64 | 218-220; 8-9 | | 130 |

The second run of 4bc7132 used a quarter more CPU time than the others, so 2.7 is the better estimate for the fast case. Earlier runs on other instances of that host gave 2.1 and 1.8 for the first two rows.
The changes since then explain only about a tenth, and the rest is probably the host.

## Time and limit

Quiet host. `scripts/measure roofline` gave 46 GB/s for Unix sockets and 40 GB/s for copies in memory. The disk [overwrites](backups-on-data-threads.md#the-disks-roofline) 4.2 GB/s.
The tables below are from the same runs with `bench --timeline`, in which built-in experts had the delay of small rounds too.

| ms | Fast | Client | Ring |
|---|---|---|---|
| Median step | 282-328 | 446-468 | 155-209 |
| Sockets: 120 kB a token; at most 131 kB on the ring | 85 | 85 | 47 |
| Experts and sums: `numeric_benchmark` times 8 terms, 3 merges and a rounding on 32 cores, less the kernels' later gain | 54 | 58 | 27 |
| Copies that the interface needs: the batch and the results, and with a worker 174 kB of rows and terms | 18 | 160 | 9 |
| **Limit of the CPUs: the sum of those** | **157** | **303** | 83 |
| The disk, which works meanwhile; with new blocks, as timed on the busy host | 152; 275 | 152; 275 | 76; 138 |
| **The busiest link** | | | **108** |
| Step over limit | 1.8-2.1 | 1.5 | 1.4-1.9 |

Milliseconds after the submission at which half of the machines and the last one had finished each phase, in the middle run of three, and in one run of the ring. With 8 machines, the 90% are the last.

| | Started | All sums received | Copies synced | Acknowledged |
|---|---|---|---|---|
| Fast, median | 7, 18 | 251, 252 | 308, 308 | 311 |
| Fast, first and slowest | 32, 39 | 291, 293 | 416, 416 | 419 |
| Client, median | 7, 12 | 440, 440 | 445, 445 | 447 |
| Client, first and slowest | 25, 33 | 625, 626 | 666, 666 | 668 |
| Ring, median | 3, 7 | 143, 144 | 205, 206 | 209 |
| Ring, first and slowest | 23, 25 | 190, 192 | 240, 240 | 243 |

| Data threads | Computing | Waiting for a CPU | Sending | Disk | Waiting for sums | Commit |
|---|---|---|---|---|---|---|
| Fast, median | 62-74% | 6-8% | 2-4% | 0-15% | 11-16% | 2-3% |
| Fast, first | 47-59% | 7-8% | 2-4% | 5-27% | 15-19% | 1-3% |
| Client, median | 45-48% | 16% | 16-17% | 0-2% | 18% | 2% |
| Ring, median | 55% | 4% | 3% | 28% | 7% | 2% |

There is no tail: all sources finish within 2 ms, since each token needs most machines and the links send the late sources' tokens first. All machines then wait for their one disk.

`--timeline` added 1 to 2 us of CPU time a token to the benchmark's process. With it, the later steps' medians were 280, 306 and 324 ms against 291, 325 and 328 in the fast case, and 442, 444 and 462 against 444, 443 and 448 in the client case.

CPU microseconds a token in all processes, from `perf`, in steps after the first. The categories go by function name.

| | Fast | Client | Ring | 3x3x3, client |
|---|---|---|---|---|
| The expert | 33 | 36 | 32 | 35 |
| Sums; weighting | 44 | 43; 16 | 42 | 50; 23 |
| Socket calls | 45 | 45 | 33 | 88 |
| Wake-ups, polling and locks | 12 | 36 | 13 | 32 |
| Copies in user space | 24 | 57 | 21 | 69 |
| Hashes; codec | 17; 4 | 18; 4 | 12; 31 | 28; 3 |
| The rest, in hundreds of functions | 46 | 92 | 43 | 115 |
| **Total; busy cores** | **225; 21** | **347; 24** | **227; 18** | **443; 22** |

Copied kB a token, from counting each `memcpy` and each non-temporal copy of at least 1 KiB. Earlier counts, of 177 and 295, had only `memcpy`. The kernel copies the links' 120 kB once more.

| | Fast | Client |
|---|---|---|
| Into the link queues; incomplete frames | 118; 13 | 118; 3 |
| The batch and the results, into and out of the rings | 43 | 43 |
| Blocks for the two disks | 21 | 21 |
| Sums and terms that wait for others | 18 | 85 |
| Requests into the ring; their rows grouped by expert | | 39; 59 |
| Weighted terms, from the first-level cache into the ring | | 104 |
| **Total** | **214** | **473** |

## What stands in the way

- **CPU time that no function dominates.** A step follows its CPU time, with 21 to 24 of 32 vCPUs busy, and no option for threads, windows or placement has filled the rest. The expert, the sums and the sockets are 122 of a fast token's 225 us.
  With a worker, 3 times the old speed would need about 280 us instead of 347.
- **The disk, in a cluster's first steps.** Until retention frees a segment, a step writes new blocks, which this device takes at 60% of its rate. The fast case's first step has its sums after 291 to 316 ms, and waits 37 to 125 ms more.
  The ring's waits 19 to 70 ms, without which it would meet its target. One file instead of five, requests of 4 MiB, and one sync at the end all gave 237 to 315 ms for 640 MiB, as the log's pattern does.
- **The target of 100 kB** is below what the link queues alone take. Sending from the receive buffers [was slower](zero-copy-links.md#roofline).
- **One thread on the hottest machine of 3x3x3.** On the busy host it ran for 154 ms of a step of 283, and the median node for 100.

## Changes

| Change | Reason | Gain by itself |
|---|---|---|
| **A reserve of huge pages** | [The first step's page faults](first-step.md) | See there |
| **Shorter AVX2 sums:** a width's bits are tested by shifts, and a tile's row addresses stay in a register | g++ 12 built two constants for each test, and spilled 16 addresses for each input | Busy, `numeric_benchmark`'s operations with AVX2: a merge of two terms 4.0 us instead of 4.6, with a sum 5.2 instead of 6.0, and a rounding 6.4 instead of 7.4. None with AVX-512 |
| **The built-in expert rounds in two instructions,** as 2^16 x - (2^16 - 1) x, and adds two of its uniform values with one multiplication | It is bound by its instruction count. Only benchmarks gain | Busy: a term 2.3 us instead of 3.1 with AVX2, and 1.1 instead of 1.5 with AVX-512. The rounding was checked for every float32 from 2^-121 to 2^100 |
| **With a cheap worker, a data thread starts a small round at most each 1.3 ms** | Each batch of replies woke four planes, and each of those its neighbors | Quiet, client: later steps of 444, 443 and 448 ms instead of 474, 463 and 501; the nodes' 227 us a token instead of 259 |
| **A node with a worker and one thread has a window of 2 MiB,** up to 32 machines, and the rings double | Its rounds were small | Quiet, 3x3x3: 278, 262 and 286 ms instead of 299, 275 and 283; the nodes' 353 us instead of 384 |
| **A copy that bypasses the cache first touches all its pages** | The rings have small pages, and each translation stalled the copy | Busy, client, together with a prefetch of the source that was not kept: those copies took 12.7 us a token instead of 15.2 |

The delay first applied to all data threads. With built-in experts it saved 0 to 7% of the CPU time and no step time, and the ring's later steps took 166, 177 and 210 ms instead of 155, 170 and 180. It also lengthened the client case's
first step, from 532-584 ms to 543-709, probably because its larger batches delay the proof that calls are cheap. It now waits for that proof; the effect on the first step is not measured on the quiet host.

Earlier changes:

| Change | Reason | Gain by itself |
|---|---|---|
| **Backlogs bypass the cache:** the client's rings, held sums, the batch, the outputs and a holder's blocks, from 2 MiB on | An ordinary store first loads a line that nobody reads | Quiet, in the two rounds below: fast 375 and 289 ms instead of 423 and 316; client 547 and 547 instead of 657 and 556. That prototype had no threshold, and left out the blocks and the outputs. Nothing on the busy host |
| **With a worker, a data thread's window is 1 MiB instead of 2** | The backlog of requests and replies overflowed the rings | Quiet: 631 and 493 ms instead of 657 and 556. Busy: 433 and 392 instead of 487 and 498 |
| **Data threads copy a row, and wake the client, outside the lock of the node's output** | Off-CPU stacks showed them asleep on a lock for 14% of the time. Its holder was copying, in a system call, or preempted | Busy: 46,000 waits for that lock in 4 client steps, and then fewer than 2,500. The step took 409-480 ms instead of 436-509 |
| **Built-in experts write their terms where those wait** | It saves the copy of 57 kB a token | Busy: 114-123 us a token instead of 119-133 |
| **A node with over 4 MiB of open results starts a small round at most each 1.3 ms** | On 3x3x3, sockets and wake-ups took 40% of the CPU time | Busy, 3x3x3: 207-245 us a token instead of 215-248, at an equal step time. 2x2x2 with one thread: 299-331 ms instead of 325-350, and 0.3 GB more. No change with 96 tokens |
| **A two-call step's terms are pooled** | `malloc` mapped and unmapped them in each step | Busy, PyTorch, 2,048 tokens, with all other changes and with huge pages in the client: 2.75-2.86 CPU seconds a step in the nodes instead of 2.84-3.17, and 1.76-1.89 in the ranks instead of 1.98-2.12 |

## The highest link rates

The highest link rate with a p99 within 1.2 times the switch or the busiest link, from `scripts/measure 'rate/*'` with 4 or 6 steps on the busy host, before the reserve of huge pages. The first step mostly decides it.

| Processes | Rate | p99 there | At the next rate |
|---|---|---|---|
| 8 | 1 Gbit/s | 1.10-1.16 times the busiest link; 1.19-1.27 times the switch | 1.58 times that link at 1.5 Gbit/s, and 1.35 at 2, whose p50 is 1.19 times the switch |
| 27 | 400 Mbit/s | 1.11 times the switch | 1.11 and 1.36 in two runs at 600; 1.79 at 800 |
| 512 | 70 Mbit/s | 1.14 times the switch | 1.35 at 80 |

## Hard cases

At commit 2c857e93, except for TCP. Quiet host unless stated, one run each.

| Case | Step, ms | CPU us a token: nodes; client | Finding |
|---|---|---|---|
| Fast and client, in the same minutes | 316; 556 | 217; 270 and 133 | |
| `--workload incast`, with one very hot machine | 371; 656 | 233; 275 and 117 | 17% slower |
| `--workload prefill`, uneven batches, client | 169-410 | 251 and 118 | A token costs the same |
| 16,384 tokens, client | 2,041 | 252 and 118 | Linear, and 2.4 GB in all nodes |
| Fast over TCP, 8 hosts on loopback, busy | | 138 in the data threads, against 115 | `sendmsg` copies, and rows are compressed |
| PyTorch, 2,048 BF16 tokens, busy: `exchange`; two calls | | 149 and 57; 183 and 125 | Of the 125, PyTorch's own page faults and `munmap` are about a third. One thread a rank does the work between the calls |

## What did not help

Quiet host, median step in ms, in the two rounds with the least stolen time. `experiments/fast_link_options.patch` has the switches, for that commit.

| Option | Fast | Client |
|---|---|---|
| Unchanged | 423, 316 | 657, 556 |
| Each data thread pinned to a CPU, by machine; by plane | 478, 294; 435, 360 | 679, 598; 686, 586 |
| Yielding for 2 ms before a sleep; also pinned | 431, 396; 669, 351 | Pinned: 756, 552 |
| Pinned, yielding, and a quarter of the window, to stay in the cache | 726, 401 | |
| Wake-ups that preempt, without `SCHED_BATCH` | 414, 384 | 673, 570 |
| Twice the window | 428, 320 | 787, 673 |
| Reads of 256 KiB; sending after each read | 432, 307; 445, 317 | |
| Ordinary stores into the link queues | 443, 340 | |
| Batches of 256 KiB for the experts | | 645, 627 |
| No copies and no commit, `--no-durable` | 314, 239 | |

On the busy host, 16 or 32 concurrent calls of the experts instead of 8 took 539-557 ms instead of 487-498. Windows of 0.5 and 0.75 MiB were slower than 1 MiB.

Also on the busy host:

| Option | Result |
|---|---|
| The delay of small rounds, on the data threads too | The ring took 134-143 ms instead of 134-171, and the client case 401-436 instead of 409-480, with an earlier rule. Both are within the noise |
| A window of 4 MiB for built-in experts | The ring took 128-143 ms instead of 134-171, and on the quiet host 191-248 instead of 212-261, for 0.3 GB more. Not adopted, since only the built-in experts would gain |
| Rings of 64 MiB instead of 16 | The ring with a worker and windows of 4 MiB took 176-194 ms instead of 215-239, for 0.9 GB more. The client case and PyTorch did not change |
| Huge pages for the client's large buffers | First steps of 460-626 ms, against 413-631 without |

Later, on the quiet host. Each cell has the median of the steps after the first, in three runs.

| Option | Fast | Client | Ring |
|---|---|---|---|
| Unchanged | 300, 310, 316 | 472, 471, 473 | 192, 167, 173 |
| Planes write their requests in runs of 256 KiB, so that a batch of the worker wakes fewer of them (`experiments/request_runs.patch`) | | 500, 485, 477 | |
| The same, and each run ends a batch | | 470, 485, 481 | |
| 6 data threads; the client case with those runs | 309, 300, 322 | 564, 590, 563 | 199, 194, 187 |
| 8 data threads; in the client case 3, with those runs | 331, 324, 321 | 508, 464, 469 | |
| A window of 4 MiB | 315, 291, 322 | | 184, 171, 177 |
| `--compression off` | | | 194, 195, 214 |

On 3x3x3, twice the client's event loops gained nothing, and a window of 3 MiB no more than one of 2. On the busy host, rings on huge pages (`MADV_COLLAPSE`) saved 4 us of 190, for 32 MiB in each connection.
Weighting without its blend for NaNs saved 6% of that kernel with AVX2 and nothing with AVX-512.

**A ring of replies and a worker thread for each plane was not built.** The nodes' threads, which it would bypass, take 16 us a token with a worker and 7 without, so that part is worth 3%. Runs of requests imitated its batches for one plane, and gained nothing.
Nor does a costly worker get more batches from several planes. With SwiGLU experts and 32 tokens a rank on the busy host, `tools/compare_gloo.py` counted 9 or 10 a layer with four data threads and 10 to 12 with one. A layer took 38-39 ms against 35-41.

Wrong guesses:

- **Idle cores mean bad placement.** A third of the CPUs is idle while threads wait for one, but pinning gains nothing. A pinned or polling thread cannot leave a vCPU that the hypervisor has stopped.
- **The worker's one call a rank is the limit.** Its CPU time suggested so, but more calls were slower.
- **Sockets that are full cause the client case's copying sends.** They are more likely frames below 16 KiB: each batch of replies starts a small round on four planes.
