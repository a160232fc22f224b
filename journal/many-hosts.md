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
