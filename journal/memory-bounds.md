# Bounds on the memory of hosts, relays and workers

## Problem

Only sources and two-call hosts admitted their memory. A hot host, a relay or a worker held whatever the sources sent, and each call had a window of its own.
So [pipelined steps](bugs/NW401-pipelined-steps-kill-hot-node.md) or [a slow link](bugs/NW402-two-call-step-kills-relay.md) ended the busiest process under a limit.
The [data plane's page](../src/dataplane/README.md#memory) has the rules.

## Options

Only the last was built. The others were rejected by these arguments.

| Option | Why not |
|---|---|
| One window for each rank, and nothing else | It bounds a host at ranks times jobs times 1 MiB, which is 512 MiB for one job on 512 machines, whatever its memory. The terms of a two-call step have no window |
| Credits on each link | Trees take any turn, so rings deadlock without virtual channels. Held sums wait for callers, so two steps could deadlock even with them |
| A relay that fails the step | A slow link would fail steps that only need time |
| Grants from each host before sending | One more round trip in each step, and relays stay unbounded |
| **A shared window, and full buffers that drop and answer** | A dropped record wastes the links that it has crossed |

A drop needed little protocol. An unavailable host already answers its slots with a small record, and a lost attempt is already sent again to hosts that keep their replies.
With enough memory nothing is dropped, so ordinary steps run as before.

## The shared window

The oldest call has the window that each call had. Later ones send while the total is below 1.5 times that; no other factor was tried.
In the simulator, with BF16 results of hidden size 7168 unless stated:

| Torus, tokens a rank, steps in flight, links | Tokens a second, before | After |
|---|---|---|
| 4x4x4, 293 of hidden size 1024, 1, 2 and 8, 50 Mbit/s | 60,608; 64,075; 63,996 | The same |
| 4x4x4, 100, 8 layers, 350 Mbit/s | 50,483 | The same |
| 3x3x3, 8, 24, 10 Gbit/s and 100 us | 192,263 | 195,852 |
| 3x3x3, 32, 8 layers, 10 Gbit/s and 100 us | 138,523 | 137,829 |
| 3x3x3, 16, 16 layers, 1 Gbit/s | 79,852 | 80,281 |
| 4x4x4, 8, 32, 10 Gbit/s and 100 us | 314,837 | 297,236 |

The load ratios of the first two rows are unchanged too. The last row loses 6%, which [further seeds](send-window.md#regressions-that-were-noise) did not confirm.

## Memory

Real processes, one run each. Seven ranks send 70,000 tokens of hidden size 4096 to machine 0 of 2x2x2, on links of 200 Mbit/s. Its resident MiB, idle and at the peak:

| Steps | Before | After |
|---|---|---|
| One | 18, 34 | 19, 34 |
| 100, pipelined | 14, 253 | 14, 37 |

With 20 such steps and a limit on its address space, the node completed all with 24, 16, 12 and 8 MiB to spare, in 2.3 to 3.0 s. It exited with 4 MiB, since a pool maps twice its region of 2 MiB.
A node that started with 17 MiB to spare still exited in 2 of 11 runs, as the holder of a copy: its disk's backlog may reach 8 MiB, and each source then sends another 16.
So a holder admits the rows that arrive during a backlog. A node starts only with 24 MiB to spare, and 8 more for each data thread, and refuses a client whose rings would leave it under 8.

## Time

Real processes on 32 cores of a host with other tenants. Three alternating runs of 0.5.0 and of commit 6f0e5a71, which also has other fixes. The first five rows are cases of `scripts/measure short`.

| Case | Before | After |
|---|---|---|
| `reference`, p50, s | 0.92, 1.15, 1.06 | 0.99, 1.17, 0.98 |
| `reference`, p99, s | 1.10, 1.32, 1.23 | 1.22, 1.24, 1.18 |
| `fast`, p50, s | 0.28, 0.36, 0.38 | 0.34, 0.34, 0.39 |
| `fast_client`, p50, s | 0.48, 0.50, 0.50 | 0.46, 0.50, 0.45 |
| `decode_8` and `decode_16`, p50 of a pass, ms | 41, 61, 63 and 130, 235, 187 | 44, 57, 41 and 143, 235, 128 |
| Two-call steps of hidden size 4096 on unlimited links: 2x2x2 with 2,048 tokens a rank, p50, s | 0.22, 0.25, 0.25 | 0.24, 0.26, 0.24 |
| The same on 4x4x4 with 256 | 0.34, 0.39, 0.38 | 0.38, 0.36, 0.35 |

The runs of one commit differ by 15 to 80%, and follow the host's load. They show no cost, and could not show one below about 10%.

## Wrong guesses

The simulator gives each buffer its minimum in a quarter of its seeds, and found the first two.

- **Room for one record guarantees progress.** 8 of 200 such seeds never finished a step, or timed out. A token can reach a machine on several branches, and its second record then
  displaced it in every attempt. The minimum is now that of one token, and the retries have a random delay. Both changed together, and those seeds passed.
- **Sums of one-call steps always drain.** 2 of the next 150 hung. An entry whose answer is lost keeps its sums until the step is decided, and the step needed that space. Earlier epochs
  now have minima of their own. None of the next 1,150 seeds hung.
- **The queues should count their partly filled chunks.** The answers to drops need such chunks too, so dropping does not bound them.

Tests on real processes found further ones: [one minimum of sums for all jobs](bugs/JB560-held-sums-starve-other-jobs.md), [a halving for each drop, and limits divided among all workers](bugs/JB564-drop-at-worker-collapses-window.md),
[a holder that refuses the copy](bugs/ST563-holder-restarts-copy-forever.md), and [credits of other nodes against a limit of one process](bugs/NW566-peer-credit-fails-small-step.md).

## Two rules for everything else

The rules above covered the rows of steps. Each further test then found another allocation that some other party could enlarge: [a client's message](bugs/JB900-largest-batch-ends-node.md), [the state of tokens](bugs/JB1001-token-state-kills-source-or-relay.md),
[open calls](bugs/JB1000-open-calls-kill-nodes.md), [the index of results](bugs/ST1008-index-of-results-kills-holders.md), [a disk's backlog](bugs/ST1100-disk-backlog-exceeds-margin.md). Each now falls under one of two rules.
What an operation needs as a whole is admitted first, and what only passes through has a buffer's limit. Neither takes a margin, which is for the small allocations that remain.

Catching `std::bad_alloc` was rejected unbuilt: a control group kills without one, and a replica cannot skip a log entry.

| State | Measured | Admitted |
|---|---|---|
| An open call at its source | 20 to 80 KB, and 4 to 6 KB since its queues share their chunks | 24 KiB |
| An open call at a relay | 18 MiB for 25,600 calls | 1 KiB and the counts of its experts |
| A stored copy | 0.65 KB, and 12 bytes a row | 1 KiB, and the same for each row |

## Stored rows

Relays queued [the rows of fetches](bugs/JB844-concurrent-fetches-kill-holders.md) and [of repairs](bugs/ST1004-relayed-repairs-kill-relay.md) without a bound.

| Option | Verdict |
|---|---|
| A holder waits while its link queues are full | Built first. It does nothing for relays, and one slow reader or the node's own backups then blocked all reads |
| A limit on the requests of each reader | The number of readers is unbounded |
| The relay forwards each dropped row's head, as for backups | A reader has no credit to withhold, and the window's reply already marks its end |
| **The queue drops rows, and the reply follows them** | Chosen. The reader sees the gap without a timer, and asks again with a window of what has arrived |

## Placements

Real processes, one run each. The growth of each node's peak:

| Change | Size of the rows | Root | Other members |
|---|---|---|---|
| A request for 8,192 experts in 256 layers | 4 MiB | 90 MiB | 45 to 52 MiB |
| A repair | 5.6 MB | 78 MiB | 30 MiB |

So a change needs 20 times the size of its rows on every member, since any can become the root. With 30 or 60 MiB to spare it was refused, and no node exited.
We first reserved that for as long as the change was pending, which [failed every step](bugs/PL1091-placement-reservation-fails-steps.md). Steps now have precedence.

## The seeded run

`check-history limits` starts each node at the lowest limit that it accepts, and runs random jobs and faults. The code before these fixes lost a node in its first seed.
With the listed bugs fixed, seeds 2, 3 and 6 still did. About 35 seeds then passed. With shared control groups and large placements added, 6 of 25 failed, which showed
[ST1101](bugs/ST1101-reads-hold-other-copies.md), [JB1102](bugs/JB1102-rings-take-memory-of-data-threads.md) and [JB1103](bugs/JB1103-shared-control-group-kills-nodes.md). A seed does not fix the timing, so a failure may need several runs.

The simulator has no allocator, and so checks the accounts instead. No reservation may outlast the steps. A quarter of its seeds have only the memory that their open calls need, and buffers of one token.

## What is not bounded

- The pages of a client's rings, up to 16 MiB, count against a control group when they are first written. A node releases those of idle rings before it refuses anything.
- The commit tree keeps a report for each undecided call.
- A machine that joins takes the log's placement without admission.
- Another process can take the memory after its measurement.
