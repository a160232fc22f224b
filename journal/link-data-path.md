# The data path of a hop

## Problem

A `reference` step needed 30 CPU seconds for 12.5 GB, so 32 cores limited the link rate. About 30% of the
nodes' profile was moving records in user space: a copy into a pooled buffer, an 80-byte queue entry in a
heap, and a second copy into the frame. [node-cpu-cost.md](node-cpu-cost.md) has the earlier work.

All figures are from real processes on 32 virtual Zen 5 cores. Light tests ran alongside, and steps that
are limited by the CPUs vary by 8% even within a run. Later comparisons therefore switched the setting
from step to step in one cluster.

## Roofline

The first estimate assumed cache-hot bytes. A microbenchmark of this host shows what a node really gets,
since all its memory has left the cache by its next round:

| | One core | Each of 32 busy cores |
|---|---|---|
| Copy within the L1 cache | 67 GB/s | 48 GB/s |
| Read of cold 16 KiB chunks | 7.3 GB/s | 4.1 GB/s |
| Write of cold 16 KiB chunks | 6.8 GB/s | 3.1 GB/s |
| The same with non-temporal stores | 13.4 GB/s | 5.4 GB/s |
| One dependent load from a random page; with huge pages | 407 ns; 248 ns | |
| First touch of a page; with huge pages, per 4 KiB | 2.8 us; 16.5 us | |

So each cold pass over a step's bytes costs 3 to 4 CPU seconds, and a hop needs about three: out of the
socket buffer, into the queue, and out of the queue. A trace of one node agrees. In the middle of a step
a round reads 290 KiB in 350 us and writes them in 160 us, which is 21.5 s for the step. The other 9 s
are planning, and 120 small rounds at the two ends of the step.

## Options

| Option | Result | Kept |
|---|---|---|
| Records queued in wire form, in chunks per priority, and sent with `sendmsg` | At 100 Mbit/s 33.6 to 31.7 CPU s. Hidden size 7168 at 100 Mbit/s gave 1.17 in one run, against an earlier 1.38, but that was mostly a quiet host: alternating runs later showed 7% (1.98 to 1.85). | Yes |
| 32 instead of 16 progress values per priority | 32.4 against 31.7 | No |
| Prefetching the chunk after each append, the next chunk, and the pages of a frame before its checksum | 31.9 against 31.7; 30.4 against 31.4 | No: the stall moves to the prefetch |
| Prefetching relay entries for a run of records, and held sums two records ahead | Those functions and their copies fell from 20% to 16% of the profile | Yes |
| Held sums back to back in chunks, instead of a block each | Not resolved in the noise | Yes: no size classes, and the pool outlives the step |
| Sending after each 80 KiB of input with `MSG_MORE`, so that the kernel's warm pages are the queue | With a burst of 30 ms, time ratio 1.68 to 1.55. At hidden size 7168, 136 to 131 CPU s. | No: it needs the long burst |
| The same on Unix sockets, without `MSG_MORE` | 1.53 against 1.48 | No |
| Transparent huge pages for the heap, again, in steady state | 1.83 against 1.68 | No |
| Receiving into pooled buffers and forwarding by reference | Not built. It would save the hot read buffer, and still write each byte to cold memory once. | |

The queue's price is that a multicast stores the row once per branch, and that priorities are coarser.
Memory fell all the same, because chunks have no size classes.

## Wrong guesses

- **Bookkeeping was the cost.** `LinkQueue::Push` and `FillFrame` stood high in the profile, and removing
  the heap and one copy was expected to save 19%. It saved 6%: those functions were only where the
  first touch of cold memory happened to land.
- **Prefetching hides it.** The cores are limited by the throughput of misses and page walks, not by the
  latency of one.

## First touch

This host returns free pages to its hypervisor, so fresh memory is slow. In the first steps at hidden size
7168, a fifth of the profile is the kernel zeroing pages: 9% for the page cache of the result files, 6% for
the heap and 4% for socket buffers. The first two end once `--retain-steps` files are being reused.

## Memory

PSS grew from 3.4 to 7.8 GB over 420 steps, because each node kept the largest backlog that it ever had, and
each node's turn comes. Pools now release the chunks that were unused for a whole interval. An interval of
5 s held `reference` at 2.5 GB, but `malloc_trim` then also took the memory that is free between two steps,
and zeroing rose to 7% of the profile at 10x10x10. The interval under load is 30 s.

## The hash, compiled in

XXH3 is compiled into the program for three instruction sets, since conda's `libxxhash` lacks the dispatching functions. That costs no time. One thread on cached data with AVX-512, median of 21 alternating rounds, in ns:

| Bytes; parts | 64; 1 | 2,048; 1 | 14,336; 1 | 262,144; 1 | 2,048; 2 | 262,144; 16 |
|---|---|---|---|---|---|---|
| Debian's shared library | 5.0 | 43 | 214 | 4,070 | 93 | 4,130 |
| Compiled in | 5.2 | 42 | 212 | 3,990 | 67 | 3,800 |

Only the short hash of two parts differs by more than the rounds do: 83 to 116 ns against 57 to 78. The hashes are equal.
