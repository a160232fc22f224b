# The CPU cost of a loaded step

## Problem

The first working version needed 46 CPU seconds for a `reference` step. At 50 Mbit/s the ideal switch
needs 1.09 s, and 32 cores offer 35 CPU seconds in that time. Step time was 1.41 times the ideal with
the busiest link idle a third of the time: the host was the bottleneck, not the links.

All figures are from real processes: 512 machines, hidden size 1024, 50 Mbit/s, 32 virtual Zen 5 cores,
one run of 5 to 12 steps for each row. Rows in one table were run back to back, and only those can be
compared. The same binary took between 30 and 42 CPU seconds a step at different times, as other work
on the machine and on its physical host came and went.

## Roofline

A step moves 12.5 GB in 8 million record hops. Sockets carry cache-hot data at 26 GB/s with writes of
16 KiB and 48 GB/s with 64 KiB, which is 15 and 8 CPU seconds a step. Experts and sums need about 1.5 s,
and planning 0.7 s. So about 12 s should do.

The profile showed why it does not: 16 processes share each core, so every round starts with cold
caches and a cold TLB. A record hop cost 2.7 us in user space. `LinkQueue::Push`, a heap insertion,
took 290 ns, waiting on the cold copy before it. No function had more than 7%.

Saturation also feeds itself. A hot expert's host needs several times the CPU of the others, but a
saturated scheduler gives all the same share, so the links that decide the step run dry first.

## Changes

| Change | Time ratio p50 | CPU s a step | Kept |
|---|---|---|---|
| *Builds running alongside* | | | |
| Buffer pool instead of malloc (11% of the profile before); no window | 1.52 | 57 | Yes; its gain is lost in the noise here |
| Window of 64 tokens | 1.35 | 40 | Replaced by pacing |
| and each process pinned to one core | 1.60 | 46 | No |
| *Lighter load alongside; delay 6 ms, burst 7 ms* | | | |
| All tokens sent at once | 1.16 | 29.5 | No: 8.5 GB of memory |
| Tokens paced over 85% of the minimum duration | 1.10 | 30.2 | Yes: 5.6 GB |
| and pinned to groups of 8 cores | 1.10 | 29.5 | No |
| *Idle machine; delay 6 ms, burst 4 ms* | | | |
| One token planned at a time | 1.32 | 42.5 | |
| 96 tokens planned at a time | 1.38 | 42.3 | Yes, for the profile's sake: planning was 7%, four times its cost in `plan`. No gain shows here. |
| and the next free buffer prefetched | 1.23 | 39.6 | Yes; two other pairs gave 1.59 to 1.38 and 1.29 to 1.25 |
| and a window of 96 tokens | 1.21 | 39.5 | No |
| *Idle machine; the batching delay* | | | |
| 9 ms | 1.092 | 35.1 | |
| 12 ms | 1.103 | 32.7 | |
| 12 ms, burst of 12 ms | 1.093 | 32.9 | No: the burst stays at 4 ms |
| 9 ms, pinned to groups of 8 cores | 1.128 | 34.8 | No |
| 9 ms, `SCHED_BATCH` | 1.078 | 33.7 | Yes |
| 12 ms, reached only at 50% utilization instead of 25% | 1.073 | 33.1 | |
| 10 ms, reached at 60%, `SCHED_BATCH`, window of 128 tokens | 1.057 | 34.4 | Yes, without the window |

The delay matters most, because it divides the number of rounds and so of cold starts. It costs little
at the end of a step, because pacing has sent all other traffic by then and the delay follows the
utilization down.

Its price is paid by a layer's first two steps. They take eight planning rounds, each of which crosses
the spanning tree twice through sleeping nodes: 1.20 and 1.17 at the chosen setting, and 1.44 and 1.37
at 12 ms. Waking a node early for control frames only, for example with a second socket per link, is
the next thing to try.

## Wrong guesses

- **Huge pages.** Cold TLBs with nested paging looked like the cause. With transparent huge pages for
  the heap, three comparisons gave 1.41 to 1.41, 1.33 to 1.48 and 1.25 to 1.87, and 2 to 3 GB more
  memory. First-touch faults of 2 MB probably cost more than the walks saved.
- **Sending everything at once.** It front-loads the traffic that is not critical, and on ideal links it
  is the best schedule. On one host it saturates the CPUs just when the hot links should start.
- **A shorter delay for a shorter tail.** 4 ms instead of 6 gave 1.39 instead of 1.25.

## Large rows

At hidden size 7168 with unlimited links, a round read up to 15 MB before it wrote anything, so each
byte went to memory and back. Two steps for each row:

| | GB/s on all links | CPU s a step |
|---|---|---|
| Up to 8 reads per socket and round | 17.8 | 159 |
| Window of 18 tokens; of 7 tokens | 17.4; 16.9 | 161; 166 |
| One read per socket and round | 18.9 | 149 |
| and input of 128 KiB or more forwarded at once (kept) | 22.1 | 127 |

The long rounds probably also caused the one false eviction seen at 100 Mbit/s with these rows. What
remains is two copies and two checksum passes per hop on top of the kernel's two copies, mostly on cold
memory. Receiving into pooled buffers and sending with `writev` would remove both copies; it was not
built, because one queued record would pin a whole receive buffer.

## One token a machine

A step is about 31,000 messages and 1.2 CPU seconds, 38 us each, two thirds of it in the kernel's
wake-ups and socket calls. Nothing tried helped: 41.4 ms as is, 41.0 with `SCHED_BATCH`, and 47.4 with a
fixed delay of 0.5 ms. Fewer messages would, which means fewer links per token or Unix sockets.
