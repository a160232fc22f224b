# What limits a compressed step

## Problem

With [compression](row-compression.md), the links allow a `reference` step of 0.73 s. 32 cores offer 23 CPU
seconds in that time, and the step needs 25 to 32. The goal was 12. It was missed: this entry records
where the time goes, and the options that did not pay.

All figures are from real processes on 32 virtual Zen 5 cores unless stated. Other programs kept the load
average between 40 and 280, and whole runs of one binary differed by 20% and more.

## Roofline

| Part | CPU s a step | Basis |
|---|---|---|
| Sockets, with one copy and one hash a hop, in rounds of 10 ms | 6 | [The socket test](zero-copy-links.md), scaled to 11 GB |
| Experts and sums | 1.5 | Microbenchmarks, in the cache |
| Codec | 0.7 | 3.2 million operations, in the cache |
| Routing | 2 to 3 | Its share of the profile |
| Storage | 0.8 | A test program |

That is 11 to 12 s with warm caches and no bookkeeping, so 12 s is the floor of this design and not a value
within reach of it. The profile of six steps on 512 processes, with their start:

| Part | Share |
|---|---|
| Kernel: receiving 12.1, splicing and sending 9.6, waiting and waking 7.7, result writes 1.8 | 31% |
| Kernel: page faults, binding sockets, and creating files and directories, much of it at the start | 11% |
| Relay, queues, framing, copies and hashes | about 18% |
| Expert, sums and codec | about 10% |
| Routing | about 9% |
| The event loop, and hundreds of functions below 0.2% each | about 20% |

A link sends about 135 frames a step, one every 8 to 9 ms, and a round handles about 60 records. 16 processes
share a core, so each round starts cold, and the largest function in user space has 2.9%.

## Options

"Halves" is the [comparison within one cluster](zero-copy-links.md), on 128 machines with `uniform`: the CPU
time of the changed half over the other's, and again with the halves swapped. Equal settings gave 0.996 and 1.014.

| Option | Halves | Kept |
|---|---|---|
| Four priorities instead of eight | 0.991, 0.980 | Yes |
| The heap's first 4 MiB on huge pages | 0.994, 1.010 | No |
| The program's code on huge pages, shared by the forked nodes | 0.981, 1.011 | No |
| A wake-up serves only the links with control messages, and no yield precedes a sleep (`experiments/control_rounds.patch`, on commit 8ff7d78) | 0.976, 1.010 | No |
| A row is hashed apart from its header, so a relay reuses the verified hash and joins nothing | Not resolved; it removes one hash and one copy of 6 million hops, an estimated 1% | Yes |

Whole runs of four steps on 512 processes, one run a row, in this order. CPU seconds include the start.

| Setting | Steps after the first, s | Peak memory, GB | CPU s |
|---|---|---|---|
| Unchanged | 1.29, 1.26, 1.26 | 5.06 | 118 |
| Control rounds; also in the next five rows | 1.50, 1.35, 1.31 | 5.46 | 127 |
| At most 128 tokens of 293 in flight | 1.10, 1.33, 1.33 | 3.98 | 108 |
| At most 96 | 1.42, 1.38, 1.30 | 3.66 | 123 |
| At most 128, and four priorities | 1.22, 1.26, 1.29 | 4.17 | 122 |
| At most 128, and batching delays of up to 18 ms | 1.39, 1.41, 1.39 | 3.39 | 120 |
| At most 160, and delays of up to 20 ms, also nearer the ends | 1.47, 1.50, 1.50 | 3.47 | 117 |
| Unchanged | 1.17, 1.17, 1.12 | 4.56 | 120 |

Only the memory is resolved. When the CPUs fall behind, the sources keep the router's pace, and the whole
batch ends up in queues and held sums. A source of a long step therefore keeps at most half of its batch in
flight. On 128 machines with idle CPUs, limits of 146 and 96 tokens changed neither the step (0.80 to 0.83 s) nor
the memory. In the simulator, the limit and the four priorities together moved `reference`, `uniform` and `balanced` on 4x4x8 by
-3% to +1%.

A step first counted as long from 250 ms on, and `balanced` still took 6.4 GB in five steps on a starved host.
From 100 ms on, it took 4.8 GB in three steps, which is no like-for-like comparison. In the simulator on 4x4x8,
with 150 and 293 tokens, the lower threshold changed no step by more than 1%.

## Result

One run each of six steps on 512 processes, at load averages of 140 to 250. They show that the CPUs are the limit, and no more.

| Case | Step, s | Time ratio p50 | CPU s, with the start |
|---|---|---|---|
| `reference`; again | 1.05 to 1.50; 1.87 to 2.65 | 1.16; 1.89 | 175; 176 |
| with `--no-fsync` | 0.97 to 2.09 | 0.95 | 164 |
| with `--compression off` | 1.23 to 1.34 | 1.13 | 193 |
| `balanced` | 1.16 to 1.93 | 7.7 | 137 |

## Wrong guesses

- **Fewer rounds would save a third.** A round's fixed 120 us, times 170 rounds and 512 nodes, is 10 s.
  Longer delays saved no measurable CPU time and lengthened the step. Saturated CPUs probably
  stretch the rounds by themselves, and larger rounds leave the L2 cache.
- **Page walks are the cold start.** If they were, huge pages for the code and the heap would show.
- **The copies and hashes of a hop are worth a redesign.** Copies in user space are 4% of the profile,
  and hashes at most 3%. The rest of a hop is the first touch of each structure.

## Not tried

Fewer nodes a core, or one thread that runs several nodes in turn, would keep code and kernel state warm, but
each machine must stay a process of its own. Fewer links a token (26 now) reduces every row of the profile.
