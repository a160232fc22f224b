# The cost of a round on cold caches

## Problem

A `reference` step took 29 CPU seconds, and 32 cores offer 23 in the time of its busiest link. The profile was
[flat](data-plane-limits.md), and earlier attempts had guessed at its cause. All figures are from real processes on 32 virtual Zen 5 cores.

## Where the time goes

Each node recorded its thread's CPU time at four points of each round. On 512 processes, for commit 9509c5c:

| Bytes of a round, KB | Rounds a node and step | Wait, receive, poll, transmit; us | CPU s a step |
|---|---|---|---|
| Below 8 | 30 | 36, 31, 20, 23 | 1.7 |
| 8 to 100 | 18 | 46, 116, 46, 55 | 2.4 |
| 100 to 200 | 21 | 59, 229, 80, 89 | 4.9 |
| 200 to 400 | 59 | 60, 355, 89, 110 | 18.7 |
| More | 2 | 56, 665, 328, 174 | 1.2 |

So a loaded round costs about 190 us and 1.5 us a KB: 10 s of a step are fixed costs and 16 s follow the bytes. `balanced` needs 2.1 us a KB,
since it has the same tokens and fewer hops.

A pointer chase through 2 GB gave 180 ns for a cache miss, and 540 ns for one on a new 4 KiB page. On huge pages that is still 390 ns, probably because the
hypervisor maps 4 KiB. Sixteen processes share a core, so each page is new in each round.

## Options

"Halves" is the CPU time a byte of the changed half of a 4x4x8 cluster over that of the other half, with `uniform` on 8 cores, and again with the halves
swapped. Each half ran its own binary. Equal binaries gave 0.999 and 1.004. Two clusters side by side differed by 9%, and were useless.

| Option | Halves | Kept |
|---|---|---|
| Link-time optimization, and no PLT | 0.997, 1.001 | No |
| A transit hop keeps no entry and parses no route; its port goes onto the handle | 0.985, 0.995 | Yes. Longer routes have more such hops. |
| Non-temporal writes with copies of constant size, and a prefetch of a new chunk's pages | 0.981, 1.000 | Yes |
| Under load the clock starts each round: no link in epoll, and no yield before the sleep | 0.900, 0.889 | Yes |
| Records leave a queue in runs; the queues' state is in a few pages | 0.990, 0.991 | Yes |
| The heap on huge pages | 0.996, 1.033 | No |
| A prefetch of the heap's first 160 pages at the start of a round | 0.964, 1.051 | No |
| Rounds on a grid of 1 ms, so that timers share an interrupt | 0.952, 1.029 | No |
| An inlined hash for record heads, a prefetch of all queues, and no setup for a merge's exceptions | 0.975, 1.029 | No; 1% of the receiving phase |

The last four ran with a busier root, which makes the two figures differ; their mean counts. ISA-L's CRC32C and CRC64 took 90 ns for a row, and XXH3 70.

Whole runs of `reference` on 512 processes with `--no-fsync`, one each, after the kept changes:

| Setting | Steps after the first, s | Load ratio | Nodes' CPU s a step |
|---|---|---|---|
| Unchanged | 0.91, 0.97, 0.92 | 0.93 | 26.4 |
| Routing messages wake no neighbor (kept) | 0.90, 0.89, 0.89 | 0.91 | 25.2 |
| and delays of 16 ms, with no limit on the tokens in flight | 1.09, 1.09, 1.08 | 0.92 | 23.1 |
| and all tokens sent in half the time | 0.97, 0.96, 0.96 | 1.00 | 23.1 |

Longer rounds do save CPU time, but a token's round trip is about 25 rounds, so the step then waits for its last tokens. The delay pays only where
the CPUs are short. It is now 0.65 ms for each node on a CPU, and a node with a CPU of its own hardly waits.

## The schedule of a step

The setting changed from step to step within one cluster of 512 processes, with syncs. Medians of three to five steps, in ms; equal settings differ by 20 ms.

| Setting | `reference` | `balanced` | `two_replicas` |
|---|---|---|---|
| Unchanged; again | 910; 925 | 617; 688 | 749 |
| All delays times 0.7 | 979 | 718 | |
| All delays times 1.4, with the next row's limit | 1,018 | 623 | |
| A delay is at most 1/25 of the step's remaining time, down to 2.5 ms | 891 | 649; 663 | 728 |
| The same, down to 5 ms (4 ms was kept) | | 644 | 723 |
| The same, and the last results leave deepest first | 868 | 665 | 724 |
| The last results leave deepest first, alone | 905 | | |
| A delay of at least 5 ms from the start | 932 | 638 | |
| The full delay from 35% utilization, not 60% | 917 | 613 | |
| No limit on the tokens in flight, and sending in 0.75 of the time | 894 | 632 | |
| The same in 0.3 of the time | 908 | 670 | |

The optimum is flat. In `reference`, the hottest machine's links reach their rate after 120 ms, since the CPUs first build trees, and finish after 770 ms;
the last results need another 80 ms and the commit 20. The order by depth was meant to shorten that tail. Its gain was not resolved, and it costs a byte of each token's header.

## Links that are faster than the CPUs

The delay followed the links' utilization, so unlimited links had none, and a step took 200 to 340 rounds. It now also follows the share of its CPU that a
node's bytes need. On 4x4x8 and 8 cores with unlimited links and `--no-fsync`, in two alternating runs:

| `reference` with | Last steps before, s | After, s | Nodes' CPU s a step |
|---|---|---|---|
| Hidden size 7168, 150 tokens a machine | 1.08 to 1.38 | 0.89 to 1.05 | 9.7, 8.3 to 6.7, 7.2 |
| 293 tokens | 0.48 to 0.57 | 0.40 to 0.46 | 4.0, 4.3 to 3.1, 3.1 |
| 32 tokens | 0.089 to 0.16 | 0.086 to 0.12 | 0.91, 1.00 to 0.68, 0.65 |

The first version averaged the rate over 4 ms. The bursts of a pipelined pass with 8 tokens then counted as load, and the pass took 3.45 s instead of 2.82.
With a second average over 50 ms, a shorter pass takes 0.82 and 0.90 s, against 0.80 and 0.90 with no delay.

Starting rounds by the clock without a delay gained 4%, and a delay of 20 ms lost half of the gain. Before this change, `--compression off` was 10% faster in one run
at hidden size 7168, so plain rows on unlimited local links looked like a gain. With the delay they are none: steps took 0.99 to 1.20 s against 0.94 to 1.11 s
on 4x4x8, and 0.11 to 0.15 s either way on 2x2x2.

## Wrong guesses

- **The hop's bookkeeping is worth 3 s.** Its three changes gave 1% each. A function's share of the profile is mostly the first miss on a page, and
  the next function that touches the page inherits it.
- **The halves' 10% would show on 512 processes.** It was 4 to 8%. Much of it came from fewer rounds, and saturated CPUs had already stretched those.
- **Prices must travel fast.** The datagrams that woke each node for them cost 5% of the CPU time, and the load ratio was no better for it.
- **Instructions matter.** Link-time optimization gained nothing, and halving the instructions of a [merge](sum-kernels.md) gained 10% of it.
