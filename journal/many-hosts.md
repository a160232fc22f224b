# What real hosts showed

All runs but those of the last section: real processes on virtual machines of 8 cores. Their final figures are in
docs/multi-host.md as of commit `8013f3c`.

## Status requests starved the steps

The first fault run (eight client groups, 5 Mbit/s, a history checker on each host) had steps of 15-28 s
where 0.5 s was normal, and two failed at their timeout.

| Guess | Why it was wrong |
|---|---|
| Planning rounds of a cold root | A warm cluster stalled too. |
| Repair traffic after an eviction | The status showed nothing to repair, and one stall began before any fault. |

Per-second byte counts by category, read from the admin sockets, settled it: one link of the root
carried 655 kB/s of control bytes, its whole rate. A status reply is about 80 kB at 512 machines and has
control priority, and the checkers polled it.

| Change | Same schedule and seeds |
|---|---|
| None | 12-14 calls a host; 2 failed steps |
| Replies limited to a quarter of a link | 59-72 calls a host; no failed step. But status calls exceeded their 5 s timeout, so six checkers missed outages and flagged the refusals for partitioned and powered-off hosts as violations of P3. |
| Half of a link, and the redial below | 59-75 calls a host; all histories pass |

The lowest priority was not tried: the status would then wait for exactly the congested links that an
operator wants to see. A smaller reply would be the better fix.

## A host rejoined slowly

After a partition ended, calls took 5.5-8.8 s although all machines were members. The likely cause,
which was not confirmed directly: a pending connection waits for the kernel's next SYN, 1 s or 3 s after
the first, so the host joined through its first few links, and the others had to wait for the steps
that crawled through those. With a new dial every 300 ms, no call after a rejoin exceeded 1.4 s.

## Blocked writes look like silence

With 512 nodes on one 8-core host and unlimited links, runs had 9-16 epochs and steps of 6-11 s. `ps`
showed nodes in `wait_transaction_locked`, ext4's journal, just before neighbors reset their links. The
development host has no journal and never shows it. One run had refusals for live experts, so a machine
was presumably evicted. The candidates were a thread that sends heartbeats while the loop
is inside a disk call, with a limit so that a hung disk still leads to eviction, or result files that are
mapped and written without system calls. The first was built ([false-suspicions.md](false-suspicions.md)),
and tested with an injected stall but not on these hosts.

## Congestion control and stall accounting

512 machines, 8 hosts, 25 Mbit/s, 4 steps a run, alternating; `time_ratio` p50:

| Variant | Runs |
|---|---|
| Reno, stalls counted as busy time (the product) | 1.05, 1.14, 1.06 |
| Reno, stalls ignored | 1.15, 1.24, 1.01 |
| BBR | 1.21, 1.11, 1.11 |

The differences are within the noise of these hosts, so nothing changed.

## Why the load ratio reached 1.7, and throughput grew so little

The guess was that late processes were taken for degraded links. On unlimited links, where no rate is
measured, the ratio still reached 1.64, in exactly the step with four new epochs: links were reset
during TCP's backoff, and each reset sent the unfinished tokens again.
[false-suspicions.md](false-suspicions.md) has the fix, and [slow-networks.md](slow-networks.md) the
second cause, links that a saturated network really slows down.

Throughput is bound by the hosts' network. At 25 Mbit/s each of 8 hosts sends 0.45 GB a step across it,
or 0.2 GB/s, and plain TCP reached 0.20-0.22 GB/s on the slowest of them. Confining the nodes to two
cores a host moves the limit to the CPUs, and then throughput grows linearly up to 16 hosts. Trees that
avoid host boundaries could save at most 30% of the crossings (4.6 distinct remote hosts a token, against
6.5 crossings), at the price of the load balance, and were not built.

At that limit the old and the new code are equally fast. Alternating on the same 8 hosts at 25 Mbit/s:

| Commit | `time_ratio` p50 | Epochs | Largest load ratio |
|---|---|---|---|
| `51d1da9` | 1.23, 1.40, 1.15 | 9, 3, 3 | 1.26, 1.15, 1.25 |
| `7d0d406` | 1.24, 1.24, 1.39 | 1, 1, 1 | 1.33, 1.14, 1.41 |

Two hours earlier, `51d1da9` had reached 1.02 on seven of the same eight hosts, so only alternating runs compare.

## The checker at full load

With 1,000 machines on 16 hosts, three checkers reported violations of P3 for the experts of hosts that
the root had really evicted. They had not seen the outages: a round of fetches on saturated links took
longer than the 10 s of a fault, and the status was sampled only between rounds.

Sampling in a thread of its own exposed a fault of the product: nearly every status call timed out.
Clients repeat a request that has no reply, so the root's rate-limited queue held only abandoned
requests. The root now keeps the newest four, and the checker samples less often on a large cluster. The
next run had the same faults and a split, and every collected history passed.

## Larger writes on unlimited links

Unlimited links get no batching delay, and two 8-core hosts are slower than one. The guess was that small
writes overload the tunnel. 512 machines, `reference`, 3 steps a run, in rotation; GB/s of the first host:

| Variant | 2 hosts | 4 hosts |
|---|---|---|
| Unchanged (kept) | 0.71, 0.83 | 0.74, 0.74 |
| Nagle's algorithm | 0.58, 0.75 | 0.64, 0.83 |
| A delay of 5 ms after each round of 4 KiB or more | 0.56 | 0.57, 0.80 |
| The same with 20 ms | 0.76 | 0.68, 0.75 |
| BBR | 0.82 | 0.65 |

None is beyond the noise, and the number of TCP segments hardly fell. The tunnel between two hosts is one
queue that 128 connections overflow, with 1,000 and more retransmission timeouts a step. A send buffer of 64 KiB was
faster than the default in three of seven pairs of runs and slower in four. Nothing changed.

## The same measurements on slower hosts

The repeat of all measurements on `d7b8400` was worse than that on `7d0d406` wherever the network matters. 512 machines on
32 hosts at 50 Mbit/s had a `time_ratio` p50 of 1.43-1.67 instead of 1.08, and 16 hosts with two cores each moved 3.6-4.3 GB/s instead of
5.7-6.6. One host with two cores was faster, at 0.9 GB/s instead of 0.37.

Plain TCP reached only 0.10 GB/s on the slowest of these hosts, against 0.20 before, and the 16 fastest came close to the earlier
figures. Alternating on the 32 hosts, a build from before the changes in [packet-loss.md](packet-loss.md) gave 1.60, 1.27
and 1.36, and the final code 1.60, 1.38 and 1.52. The hosts explain most of the loss. A regression of up to 10% is not excluded.

One mistake of the method: a fresh cluster that was started on the ports of one that other hosts were still stopping linked to those old
nodes. Its root stopped with "etcd was restored from an old disk", and the start failed. Consecutive runs need different ports.

## One machine a host

With the rewritten router and commit path, 64, 512 and 1,000 virtual machines each ran one machine of the torus.
figures-0.2.0.md has these figures, one run each. The tables for 8-core hosts described the old router and were
removed. The runs with a capped network were not repeated with the new rate estimator.

What missed its target at 512 hosts: the slowest `reference` step (1.08 of the switch), `balanced` (1.7 times the busiest
link), and one pipelined token (52 ms a layer, with acknowledgements up to 2 s behind).

35 of 64 histories failed P3 in the fault run on 512 hosts. `status` gave no answer within 5 s for up to 20 s around
membership changes, and `check-history attach` recorded that as "no machine is dead". Both need a fix, and then a repeat.

One mistake of the method: the `static_tree` and pipelined runs on 512 hosts overlapped with the start of the other 488.

## Version 0.3.0 on 64, 512 and 1,000 hosts

Each machine is a virtual machine of one core, except the three with etcd (four cores) and machine 0, whose node is confined to one of eight so that the others can compute the report.
The network is a software tunnel on the same cores. TCP's least round trip over a link had a median of 0.9-1.0 ms. The hosts' CPU speeds differ by up to a factor of two, and the
slowest lost 20-24% of their time to steal. 64 hosts have `--experts 32`. All figures are from the first host's `bench` report, one run each, and no token was wrong.

```sh
hulmesh up --state-dir DIR --host-file hosts.txt --host NAME --credentials keys --torus 10x10x10 --dispatch-dtype fp8
hulmesh bench --state-dir DIR --workload reference --steps 16 --optimize 0 --json report.json
```

`balanced` ran 10 steps, each the first of its layer, on a cluster with `--layers 58` and that workload's placement. A figure with * is from `f00eb88`, with the overload of etcd that is described below.

| | 64 (`492a54e`) | 512 (`64078d9`) | 1,000 (`492a54e`) | Target |
|---|---|---|---|---|
| First `up`: first start to last return, s | 1.7 on machine 0 | 3.6 | 4.3 | 30 |
| `reference` at 50 Mbit/s, s | 0.77-0.83 | 0.83-1.03 | 1.50-1.60 | |
| Its `time_ratio` p99; largest load ratio | 0.78; 0.92 | 0.94; 0.92 | 0.77; 0.90 | 1.0; 1.2 |
| `balanced` at 50 Mbit/s, s | 0.31-0.50 | 0.55-0.97 | 0.73-0.99 | |
| Its median over the busiest link's | 1.31 | 1.29 | 1.38 | 1.25, missed |
| With `static_tree`, s | 0.42-1.26 | 0.58-0.86 | 0.92-1.42* | Not faster |
| Steps in which `static_tree` was faster | 0 of 10 | 3 of 10 | 2 of 10* | 0, missed |
| `links measure` on unlimited links: median; suggestion, Mbit/s | 117; 82 (`a3ec965`) | 155; 100 | 154; 100* | |
| `reference` at 100 Mbit/s without emulation, s | | 0.77-1.45 | 1.12-1.71* | |
| `balanced` at that rate, s | | 0.53-1.30 | 0.68-0.95* | |
| `reference` on unlimited links, s | 0.58-0.64 (`a3ec965`) | 0.61-1.10 | 1.11-2.03* | |
| One token a machine, pipelined, ms a layer | 19-21 | 39-42 | 51-56 | 1.3 round trips, missed |
| `small_decode`, pipelined, ms a layer | | 44 | 57-60* | |

At 100 Mbit/s the hosts' one core is the limit, which the node, the tunnel and the client share: the busiest link needs only 0.4 s at 512 hosts. For the same reason a hop
takes well over its idle 1 ms under load. The shortest round trip to the farthest of 8 experts is about 9 hops at 512 hosts, so a layer takes four times the idle network's time. The three
steps of `balanced` that `static_tree` won were outliers of 0.76-0.97 s with an unchanged busiest link; their cause was not traced.

### What grows with the cluster

`uniform` with one expert a machine, and 600, 295 and 235 tokens, which put 3.5 MB on the mean link. The median node, in a step:

| | 64 | 512 | 1,000 | Factor (target 1.3) |
|---|---|---|---|---|
| CPU time, ms | 99 | 95 | 126 | 1.28; 1.43 in a second run of 6 steps |
| Memory, MB | 18.0 | 18.0 | 17.5 | 0.97 |
| Control bytes, kB | 18 | 45 | 86 | 4.8, missed |
| The root's CPU time, ms | 135 | Not the reporting host | 471 | 3.5, missed |

The control bytes are the router's: every source needs the price of every link, and with `static_tree` a node sends 2-8 kB. They are 0.4% of a node's bytes at 1,000 hosts.
The root is busy for half of a step, presumably with prices: with `static_tree` at 64 hosts it takes no more than the median node.

### Faults

| Case | 512 hosts | 1,000 hosts |
|---|---|---|
| A node is paused in the combine phase, which is as silent as a power loss (two replicas) | 0.86, 0.86 and 0.89 s for 0.67 | 1.65 s for 1.0-1.5*, and then the lost replica of a hot expert doubled the busiest link |
| Six nodes are stopped for 0.25 s, ten times in all | No epoch | Not run |
| One node has 3% of its core | Named; steps of 3.12, 1.03, 1.44, 1.00, 1.08 and 1.10 s for 0.85 | Not run; hosts that lacked CPU time by themselves were named |
| All links are saturated | No eviction; two links were reset | No rank was lost; two new epochs* |
| Power loss of one host, and of 5% | One epoch each | One epoch each |
| A slab is cut off | 9 epochs over 3 s | 7 epochs over 10 s*; 1 in the last run |
| It returns | 1 epoch, no degraded link | 1 epoch*; 4 over 5.5 s in the last run, no degraded link |
| Histories that passed under the last three faults | 485 of 485 | 316 of 317 |
| Rows verified; results fetched | 2,788,529; 12,477 | 2,972,762; none, since all had expired |

The test bed applies a partition host by host, over seconds, so epochs count how long the links keep changing. After the run on 512 hosts the root learned to wait, for up to a second,
while any other link is suspected. That leaves about one epoch a second. A checker ran on every host at 512 and on every third at 1,000; those on hosts that lost power gave no history. No host outside the slab ever
lacked a status. The one failed history was a fault of the product: [status-under-polling.md](status-under-polling.md#a-stale-answer). It is fixed and has a test, but the run was not repeated.

A first attempt had a checker on each of the 1,000 hosts. With their fetching clients they exceeded the limit of 1,024 jobs, and 642 ended with that error. The other 307 passed, with 2,492 results fetched.

### What the hosts found

**Polling took the only core.** Polling during small steps had been tuned on one host. On 64 hosts, twice in alternation:

| | One token, a pass of 58 layers, s | Its CPU time a layer, ms | `balanced`: mean step, s | Its CPU time, ms |
|---|---|---|---|---|
| Polling | 1.88-1.95 | 18.7 | 0.44, 0.49 | 90, 101 |
| No polling | 1.07-1.18 | 2.0 | 0.44, 0.43 | 62, 61 |
| Also a batching delay of 2.6 ms for 0.65 (chosen) | | | 0.41, 0.41 | 54, 52 |
| 6.5 ms | | | 0.48 | 51 |

A node on one of several hosts now polls only if a CPU is to spare, and otherwise batches like four nodes a CPU.

**Host records overloaded etcd.** Each host wrote a record of its address, and each new record made all hosts read all records. At 1,000 hosts those reads exceeded their timeout and were repeated, and
an etcd member stayed at two cores. The first guess was that slow hosts delayed the spanning tree; the members' CPU time by age of the cluster refuted it. The first addresses are now one record.

| `reference` on 1,000 hosts | Step, s | `time_ratio` p99 | Backup and commit, median, s |
|---|---|---|---|
| A record for each host | 1.74-2.63 | 1.26 | 0.48 |
| One record | 1.50-1.60 | 0.77 | 0.10 |

**A connection stalled for 30 s.** After `links measure` had saturated 512 hosts, one link carried nothing until the limit for a hung event loop reset it, and the new connection worked at once.
The cause is unknown. Heartbeats now say whether the event loop runs, and if it does, the limit is 6 s.

## Version 0.5.0 on 64 hosts

**Question.** On eight hosts, decode passes were about 10% slower than with 0.4.0, and one host [could not reproduce that](time-decode.md). Is the release slower than 0.4.0 when each machine has its own kernel and disk,
and hops have real latency? And do its histories pass when hosts lose power? 64 hosts with one core are the smallest torus with six distinct neighbors and paths of several hops.

Commit 230b61db alternated with 4bc7132 on 4x4x4. The first host had four cores and etcd's three had two. Hops go through a software tunnel on the same cores, with a round trip of about 2 ms. Every token was verified.

| Case | 4bc7132 | 230b61db | With `--data-threads 1` |
|---|---|---|---|
| `reference` with 32 experts at 50 Mbit/s, p50 of 8 steps, s | 1.14, 1.52, 0.92 | 0.90, 1.21, 0.85 | |
| Its slowest step | 1.23, 1.71, 1.07 | 1.01, 2.37, 0.97 | |
| Its steps with a load ratio above 1.2; the largest | 0, 5, 0; 1.44 | 0, 3, 0; 1.72 | |
| A pass of 58 layers with one token of hidden size 7168, p50 of 5, s | 2.27, 2.06, 2.81, 2.23, 3.25 | 2.93, 3.27, 3.08, 3.16, 3.15 | |
| The same, p50 of 3, some minutes later | 3.02, 4.02, 3.71 | 2.50, 3.22, 2.33 | 2.42, 2.05, 2.94 |
| The nodes' memory in those passes, GB | 1.0-1.2 | 8.6-8.8 | 1.1-1.2 |

**Answer.** Large steps are faster at the median in all three pairs. For decode the hosts' noise exceeds any difference: each version won four of eight pairs. After the first three I took it for a regression,
and suspected link probes, but the TCP segments of a run differed by at most 16%, and by 13% between two runs of 4bc7132. The second pair of `reference` missed P5 in both versions, without an injected fault; the cause was not traced.

The memory is a real cost. Unlimited links get [four data threads](data-threads.md#why-several-hosts-assume-8-cpus) even on one core, and each reserves its pool at the start.

With two replicas and pipelined layers, two hosts lost power in turn, one with etcd's leader. The histories of the other 62 passed, and only those two were evicted.
