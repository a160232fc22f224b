# Where the time of small steps goes at full size

The case is `bench --optimize 0 --pipelined --expert-mode client --tokens 4 --layers 8 --steps 48`: 512 processes, synced results, and every token verified. Figures are from real processes on 32 EPYC vCPUs, unless stated.
`experiments/small_step_trace.patch` applies to commit 6cdf45e7. It records each round of each node, has the switches below, and adds the script that summarizes the trace.

## Time and limit

| Pass p50 of three runs, ms | 50 Mbit/s | 10 Gbit/s |
|---|---|---|
| 4bc7132 | 495-517 | 354-363 |
| 83f5a19d, in turn with it | 553-570 | 480-600; on other hosts 380-490 |
| The same with `--no-fsync`; with `--no-durable` | | 325-393; 271-277 |
| The busiest link | 160 | 1 |
| Bare sockets, 8 layers of 123,000 record hops (`hop_floor 8x8x8 2400 20 1400`) | 101-109 | 101-109 |
| One sync on each of 512 machines, which share a disk | 35-40 | 35-40 |
| **The limit:** the larger of links and sockets, and the sync | 200 | 140 |

The simulator, which charges no CPU time, needs 26-30 ms for a step at 50 Mbit/s, since a token's sums follow its dispatch.

## The table before the changes

A pass of 430 ms at 10 Gbit/s. Its layers took 47, 46, 52, 38, 46, 35, 46 and 37 ms. For the last one, in ms after its first submission:

| Machines | Started | All sums received | Copies synced | Acknowledged |
|---|---|---|---|---|
| 50% / 90% / the last | 2 / 3 / 17 | 32 / 35 / 37 | 74 / 78 / 84 | 92 / 95 / 97 |

| A node's work in a layer | ms | Count |
|---|---|---|
| Reading links, with checksums, sums and queueing | 1.02 | 76 reads of 3 records |
| Writing links | 0.56 | 81 writes |
| Polls of the control plane, with the routes of its 4 tokens | 0.35 | 17, of 30 rounds |
| Reading the client's tokens and terms | 0.13 | |
| The rest of the loop | 0.08 | |
| Control messages received | | 6.7 probes and replies, 1.1 confirmations, 0.5 reports, 0.4 reservations, 0.4 batches of the log, no prices |

Sixteen nodes share a CPU, so that is 34 ms of each CPU in a layer, and the client adds 3. **The machines were busy, and did not mostly coordinate:** a node computes for 4% of the pass, and polls for 95%, which during the layers is its wait for a turn.
The last 60 ms wait for the disk and the commit. There is almost no tail: all machines wait for the busiest CPU.

At 50 Mbit/s the nodes did not poll. They slept for a batching delay in 40% of the time, in a run whose host withheld CPU time.

## Two causes

**Busy links delayed each hop.** A layer uses 12-25% of the links, which gave a delay of 2 ms or more at each of some 30 hops, and that in turn stopped the polling.
Now busy links delay a round only once the step's links need 50 ms, by the router's estimate or by the bytes that the machine has moved since its step began.

**The pollers took each other for busy programs.** A yield counted as slow beyond 6.5 ms, but 16 rounds at the peak of a layer take longer. The threads then slept for 0.2 s or more.
Each wake-up cost its sender an interrupt, and the kernel moved the sleepers off their home CPUs, which made further yields slow. So whole runs were either fast or slow. The threshold now allows each thread its own time slice: 18 ms for 16 nodes a CPU, and no change up to 4.

| 50 Mbit/s, three runs in rotation | Pass p50, ms | Rounds of a node in a layer | Of those, while suspended | A layer's work on the mean CPU; on the busiest, ms |
|---|---|---|---|---|
| With the delay and the old threshold | 518, 535, 523 | | | |
| No delay | 481, 741, 579 | 39, 76, 64 | 2, 22, 8 | 28-56; 40-89 |
| **No delay, and the new threshold** | 349, 370, 350 | | | |
| No delay, no suspension, pinned, and 60 ms more polling | 363, 352, 341 | 22, 25, 26 | 0 | 23-31; 26-43 |

At 10 Gbit/s the threshold alone gave 380, 402 and 343 ms against 383, 381 and 444. All runs of this table also had the first four changes of the next one, which the product lacks.

**Why 0.5.0 was slower than 4bc7132** at 10 Gbit/s is only partly known. Without syncs it was not, and its slow runs were those with suspended pollers. Both versions have the old threshold, so the likely trigger is that 0.5.0 writes a pass's results in bursts of 512 threads. That was not bisected.

## What did not help

These ran before the new threshold, when one setting varied from 370 to 690 ms, so only large effects could show.

| Change | Result | Why it was not kept |
|---|---|---|
| The first layer's commit is delayed too (`experiments/first_call_delay.patch`) | 1.1 syncs a node and pass instead of 2.2 | A simulated cut beside a slow link then stalled a commit for 163 ms, and see [separate hosts](#separate-hosts) |
| The root waits for the last sync before a partial commit | 356, 398, 601 ms against 372, 507, 688 | Within the noise |
| Rows of backups poll no control component | 11-13 polls instead of 13-17, for the same 0.3 ms | No gain |
| The workers' models are hashed only after entries other than outcomes | They were 0.4% of a profile | Not resolvable |
| All layers use a sparse set of holders, within 2 hops | 336-358 ms, and never a slow run | The load ratio rose from 1.19 to 1.32 |
| Smaller and deeper trees, of 26 links instead of 30 | 485-557 ms | No gain |
| The disk thread preempts; no polling during the commit; fewer splices with twice the time slice | 351-677; 399-609; 465-542 ms | No gain |
| `poll` instead of `epoll`, on bare sockets | 11.6-12.6 ms a layer against 12.6-13.7 | 3% of the product's layer; not built |

**The wrong guess** was that control messages, reports and probes make the step's fixed cost. They are a sixth of the work, and the second guess, that the disk slows the layers directly, was wrong too: it only set off the suspension.

## What stands in the way on one host

- **An undisturbed layer takes 33 ms, and the CPUs are full.** Bare sockets need 13. The rest is about 3 us for each of a node's 240 records, whose code and data are cold after 15 other processes. A non-durable pass, at 271 ms, is the bound of any further work on storage and commits.
- **A write has 3 records.** Each hop needs a turn, so fewer rounds would need shallower trees, which have more hops.
- **The last sync and the commit take 55-60 ms,** because 512 machines and etcd share a disk.

So the targets of 310 and 195 ms are missed; the [final runs](costs-of-the-0.6.0-fixes.md#after-the-work-on-routing-and-speed) have 389-432 and 393-429. The second is below the layers' work alone.

## Separate hosts

On one host a hop costs a turn on a CPU, and a sync waits for 511 others. Two questions needed a CPU and a disk for each machine:

1. Where does a small step's time go at full size, also when a machine fails at peak traffic?
2. Why does `reference` exceed a load ratio of 1.2 on separate hosts without a fault? [The answer](bugs/U19-load-ratio-on-separate-hosts.md).

At most 500 hosts were available, so these are 256 virtual machines with two cores and two machines each. A software tunnel on the same cores has a round trip of 2 ms or more, and their speeds differ.
The build had both changes above, and the first, second and fourth that were not kept. Steps of 4 tokens ran one at a time at 50 Mbit/s, with `--timeline`.

| ms for 50% / 90% / the last machine | All sums received | Copies synced | Acknowledged | Computing; waiting for a CPU; for sums; for disk and copies; for the commit |
|---|---|---|---|---|
| The median of 24 steps | 151 / 205 / 264 | 187 / 233 / 321 | 347 / 363 / 435 | 6%; 8%; 52%; 13%; 20% |
| The slowest | 122 / 361 / 514 | 180 / 397 / 837 | 1108 / 1123 / 1178 | 5%; 5%; 36%; 14%; 39% |
| Machine 9, two hops from the root, is paused in the combine phase | 134 / 223 / 838 | 171 / 367 / 853 | 1070 / 1086 / 1110 | 6%; 7%; 32%; 10%; 43% |

The limit is about 50 ms: 24 hops for a token and 24 for the commit, at 1 ms each. The median step takes 431. **The machines mostly wait for the slowest of them.** The last 10% moved the same bytes as the others, and were last in only 16-19% of the steps.
For 16 of 24 steps, `steps` named one machine's CPU or worker. A copy, which is two hops and a sync, took 33 ms on average, so a loaded hop takes several times its idle time.
Counted from each host's own submission, 26% of the step lies between the last copy and the last acknowledgement. But those submissions differ by 82 ms at the median, since each follows its host's previous acknowledgement. So that share is the outcome's way down a tree of 12 hops, which the next step's start inherits.
Nothing was changed for it: the depth is the torus's diameter, and a pipelined pass pays it once.

The paused machine hosted an expert's only replica, so its step waited 0.7 s for the eviction. Its 4 tokens were lost, 10 were refused, none was wrong, and the next step took 391 ms.
That step had a load ratio of 14.8, with 1.4 MB on a link of a neighbor of that machine, probably the repair of earlier large results.

| Pipelined pass p50 in s, three runs in rotation, with four clusters up | |
|---|---|
| cd30542c | 3.12, 1.71, 2.49; alone, 1.45 |
| About 732a2ec8; about bfce02b1 | 1.92, 2.42, 1.62; 1.64, 1.76, 2.00 |
| This build | 2.34, 2.52, 2.61; alone, 2.17 |

This build lies within the range of cd30542c, but above that of its parent. These nodes never poll, and their links are too idle for a batching delay of more than 0.3 ms, so I suspect the two changes of the commit. Both were left out. The build without them was not run there.

**The benchmark overloaded etcd.** At the end of a run, etcd answered "too many requests", and once the root resigned. All 256 hosts had read the whole history at that moment. Now only the reporting host does; that was not run at this size.
