# Where the time of a step on fast links goes

All figures are from real processes at hidden size 7168, with FP8 tokens, two synced copies and every token verified. *Fast*, *client* and *ring* are `short/fast`, `short/fast_client` and `short/ring_10gbit`, with 6 or 8 steps.
The *quiet host* has 32 vCPUs of Zen 3 with AVX2, and ran nothing else. Its hypervisor withheld 4 to 95% as much CPU time as a run used, which made the same binary up to twice as slow, so only neighboring runs compare.
The *busy host* has 32 vCPUs of Zen 5 at a load average of 30 to 200, where only CPU times and counts mean something.

## Time and limit, at commit 2c857e93

Quiet host. `scripts/measure roofline` gave 46 GB/s for Unix sockets, 40 GB/s for copies in memory and 2.3 GB/s for the disk, from small pages. [Huge pages](backups-on-data-threads.md#the-disks-roofline) gave 4.2 GB/s.

| ms | Fast | Client | Ring |
|---|---|---|---|
| Median step, in the three runs with the least stolen time | 316-357 | 556-657 | 212-224 |
| Sockets: 120 kB a token; at most 131 kB on the ring | 85 | 85 | 47 |
| Experts and sums: `numeric_benchmark` times 8 terms, 3 merges and a rounding, on 32 cores | 67 | 67 | 33 |
| Copies that the interface needs: the batch and the results, and with a worker 174 kB of rows and terms | 18 | 160 | 9 |
| **Limit of the CPUs: the sum of those** | **170** | **312** | 89 |
| The disk, which works meanwhile | 152 | 152 | 76 |
| **The busiest link** | | | **109** |
| Step over limit | 1.9-2.1 | 1.8-2.1 | 1.9-2.1 |

Milliseconds after the submission at which half of the machines, 90% and the last one had finished each phase, from `bench --timeline`. With 8 machines, the 90% are the last.

| | Started | All sums received | Copies synced | Acknowledged |
|---|---|---|---|---|
| Fast, median | 19, 28, 28 | 359, 360, 360 | 370, 370, 370 | 373 |
| Fast, first and slowest | 53, 63, 63 | 450, 451, 451 | 462, 462, 462 | 465 |
| Client, median | 12, 28, 28 | 669, 670, 670 | 672, 672, 672 | 675 |
| Client, first and slowest | 44, 47, 47 | 946, 949, 949 | 952, 952, 952 | 955 |
| Ring, median | 9, 14, 14 | 210, 211, 211 | 215, 215, 215 | 219 |
| Ring, first and slowest | 27, 29, 29 | 290, 291, 291 | 299, 299, 299 | 303 |

| Data threads in the median step | Computing | Waiting for a CPU | Sending | Disk | Waiting for sums | Commit |
|---|---|---|---|---|---|---|
| Fast | 60% | 11% | 8% | 2% | 18% | 1% |
| Client | 37% | 22% | 14% | 0% | 27% | 0% |
| Ring | 60% | 7% | 10% | 0% | 21% | 2% |

There is no tail: all sources finish within 1 ms, since each token needs most machines and the links send the late sources' tokens first. The 32 data threads of a fast step ran for 207-248 ms each, and the four planes
ended within 26 ms. So neither a hot machine nor the static division of a batch is the limit.

CPU microseconds a token, from `perf`. The ring's run had much stolen time.

| | Fast | Client | Ring | 3x3x3, client |
|---|---|---|---|---|
| The expert | 41 | 47 | 49 | 57 |
| Sums; weighting | 45 | 52; 22 | 60 | 68; 23 |
| Socket calls, with the wake-ups that they cause | 47 | 80 | 63 | 153 |
| Sleeping, polling and the other wake-ups | 9 | 58 | 35 | 115 |
| Copies in user space | 29 | 63 | 32 | 69 |
| Hashes; codec | 14; 4 | 18; 5 | 15; 42 | 27; 5 |
| The rest, in hundreds of functions | 41 | 109 | 79 | 167 |
| **Total; busy cores** | **230; 23** | **454; 21** | **375; 14** | **684; 19** |

## Changes

| Change | Reason | Gain by itself |
|---|---|---|
| **Backlogs bypass the cache:** the client's rings, held sums, the batch, the outputs and a holder's blocks, from 2 MiB on | An ordinary store first loads a line that nobody reads | Quiet, in the two rounds below: fast 375 and 289 ms instead of 423 and 316; client 547 and 547 instead of 657 and 556. That prototype had no threshold, and left out the blocks and the outputs. Nothing on the busy host |
| **With a worker, a data thread's window is 1 MiB instead of 2** | The backlog of requests and replies overflowed the rings | Quiet: 631 and 493 ms instead of 657 and 556. Busy: 433 and 392 instead of 487 and 498 |
| **Data threads copy a row, and wake the client, outside the lock of the node's output** | Off-CPU stacks showed them asleep on a lock for 14% of the time. Its holder was copying, in a system call, or preempted | Busy: 46,000 waits for that lock in 4 client steps, and then fewer than 2,500. The step took 409-480 ms instead of 436-509 |
| **Built-in experts write their terms where those wait** | It saves the copy of 57 kB a token | Busy: 114-123 us a token instead of 119-133 |
| **A node with over 4 MiB of open results starts a small round at most each 1.3 ms** | On 3x3x3, sockets and wake-ups took 40% of the CPU time | Busy, 3x3x3: 207-245 us a token instead of 215-248, at an equal step time. 2x2x2 with one thread: 299-331 ms instead of 325-350, and 0.3 GB more. No change with 96 tokens |
| **A two-call step's terms are pooled** | `malloc` mapped and unmapped them in each step | Busy, PyTorch, 2,048 tokens, with all other changes and with huge pages in the client: 2.75-2.86 CPU seconds a step in the nodes instead of 2.84-3.17, and 1.76-1.89 in the ranks instead of 1.98-2.12 |

## Result

The final state has not run on the quiet host. These are the medians of three alternating runs on the busy host, at a high priority and a load average of 95 to 190. The other programs take more from a build with many threads.

| ms | 4bc7132 | Before the changes | After | After, over 4bc7132 |
|---|---|---|---|---|
| Fast | 696, 522, 650 | 396, 246, 406 | 290, 271, 299 | 1.9-2.4 times as fast |
| Client | 1,107, 1,041, 939 | 514, 549, 614 | 407, 428, 417 | 2.3-2.7 |
| Its first step | 1,999, 1,194, 1,375 | 863, 871, 936 | 1,567, 1,370, 729 | Five more pairs gave 609-831 before and 413-631 after |
| 3x3x3, client | 318, 310, 298 | | 305, 324, 285 | 1.0; 339-392 us of CPU time a token instead of 436-439 |
| Ring | 977, 630, 556 | | 174, 157, 171 | 1.45-1.55 times its busiest link |
| Its first and slowest step | 1,246, 748, 954 | | 301, 249, 194 | 1.7-2.6 times that link |
| `reference`, one run; its nodes' GB | | 1,098; 3.16 | 986; 3.09 | |

The highest link rate with a p99 within 1.2 times the switch or the busiest link, from `scripts/measure 'rate/*'` with 4 or 6 steps on the busy host. The first step mostly decides it.

| Processes | Rate | p99 there | At the next rate |
|---|---|---|---|
| 8 | 1 Gbit/s | 1.10-1.16 times the busiest link; 1.19-1.27 times the switch | 1.58 times that link at 1.5 Gbit/s, and 1.35 at 2, whose p50 is 1.19 times the switch |
| 27 | 400 Mbit/s | 1.11 times the switch | 1.11 and 1.36 in two runs at 600; 1.79 at 800 |
| 512 | 70 Mbit/s | 1.14 times the switch | 1.35 at 80 |

## What stands in the way

- **CPU time that no function dominates.** On the quiet host, the expert, the sums and the sockets took 133 of a fast token's 230 us, and each is near its own roofline. No other function has over 8%.
- **Wake-ups, with a worker.** They and the small rounds that they start add about 80 us a token, and more on 3x3x3. A reply passes the client's thread, the node's and a plane's. A ring of replies for each plane would remove one of those.
- **The first step's page faults:** 45 to 90 us a token on the busy host, whose hypervisor maps memory at its first use, and at most 50 on the quiet one. They set the p99 of a short run.
- **Idle CPUs.** The start, the last tokens and the commit take about an eighth of a step, and no scheduling option below filled the rest.

## Hard cases

Before those changes, except for TCP. Quiet host unless stated, one run each.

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

Wrong guesses:

- **Idle cores mean bad placement.** A third of the CPUs is idle while threads wait for one, but pinning gains nothing. A pinned or polling thread cannot leave a vCPU that the hypervisor has stopped.
- **The worker's one call a rank is the limit.** Its CPU time suggested so, but more calls were slower.
- **Sockets that are full cause the client case's copying sends.** They are more likely frames below 16 KiB: each batch of replies starts a small round on four planes.
