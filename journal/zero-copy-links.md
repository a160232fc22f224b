# Links without a copy on the sending side

## Problem

A `reference` step took 30 to 33 CPU seconds, 90% of the host, so any slow minute of the host pushed steps
above 1.2 times the switch. At hidden size 7168 and 100 Mbit/s the CPUs were the limit. The
[earlier work](link-data-path.md) had blamed cold memory, but had no floor to compare with.

All figures are from real processes on 32 virtual Zen 5 cores.

## Roofline

A test program ran 512 processes on the torus. Every 10 ms each read its six Unix sockets, hashed the bytes,
dealt them in records of 1.5 KiB to six queues, and sent the queues. CPU microseconds of a round, three
alternating runs at 17 GB/s:

| Path of a record | us |
|---|---|
| No queue: the read buffer is written back as it is | 212, 239, 245 |
| Copied to the queue, hashed there, `send` (the design until then) | 267, 344, 350 |
| The same on huge pages | 272, 339, 355 |
| Kept in the read buffers and gathered by `sendmsg`, on huge pages | 282, 282, 297 |
| Non-temporal copy to the queue, `vmsplice` and `splice` (kept) | 168, 205, 206 |
| The same on huge pages (kept) | 174, 186, 192 |
| Non-temporal copy to a `memfd`, `sendfile` | 196, 207, 216 |

In single runs at 12.7 GB/s, against 220 us for the old design, `rep movsb` took 306 us and `clzero` before
the copy 446 us. Splicing with ordinary stores and a second hash took 236 us. A round with one record on each
link takes 75 to 88 us.

With a splice, a byte goes to memory once and comes back once. Before, the queue's line was loaded in order
to be overwritten, written back, loaded again if it had waited a round, and then copied to a socket buffer that
made the same trip. `sendfile` was not chosen because a frame comes from several queues, and each would need a
call.

## A precise comparison on a noisy host

The same binary takes 21 to 35 CPU seconds a step, depending on the host's other tenants. Switching a setting
from step to step resolves about 3%. Better is to switch it *between machines*: half of the nodes, in blocks of
2x2x2 that alternate in all directions, use the new setting, and the CPU time of the halves is compared. Both
see the same host in the same milliseconds. With equal settings, and with the halves swapped, the ratio repeats
within 0.5% in a run of five steps. It cannot show an effect on latency, or one that falls on the neighbors.

## Options

`reference` at 50 Mbit/s unless stated. "By step" rows are medians of four steps each.

| Option | CPU time | Kept |
|---|---|---|
| Splice frames of 12 KiB or more, with non-temporal stores (by step) | 32.3 to 29.9 s | Yes |
| of which the non-temporal stores | -5% | Yes |
| of which 64-byte instead of 16-byte stores | -2% | Yes, through Highway |
| The queues' first 2 MiB on a huge page | -6.5% | Yes |
| All of the queues on huge pages, against that | 0% at 90 Mbit/s; -0.7% at hidden size 7168 | No, see below |
| The whole heap on huge pages instead | -3% | No |
| Held sums on huge pages (by step); with non-temporal stores | 28.2 to 28.0 s; 0% | No |
| Splicing from 28 KiB; asking for the read position half as often | 0%; 0% | 16 KiB |
| A pipe of 256 KiB, so that a frame needs one pair of calls | 0% | No |
| Hashing a record's parts as a stream, instead of joining them first | +2.4%; -1% to -1.5% at 7168 | No |
| Reads of 96 KiB and frames of 48 KiB | +1.6%; no change at 7168 | No |
| Prefetching 256 bytes of a held sum instead of 4 KiB; 8 records ahead instead of 2 | +1.6%; 0% | No |
| Held sums non-temporal and prefetched whole, at 7168 | -1% | No |
| A send buffer of 1 MiB, at 7168 on unlimited links | -2.7% | Only there; see below |
| 4 priorities instead of 16 | -2.6% | 8 |
| Reading all links in each round under load, without epoll | 0% | No |

With the process limited to 20 cores, 16, 8 and 4 priorities gave time ratios of 1.22, 1.13 and 1.14; on 32
cores, 1.02, 1.04 and 1.03.

The huge page helps because `vmsplice` takes a reference to every page, and 512 small pages have 512 cold
counters. But this host needs 8 ms for the first touch of one. With all regions on huge pages, runs with a slow step
ended at 4.8 instead of 3.0 GB: a backlog touches new regions, which can only lengthen it. So only the first region is huge, and the first heartbeat touches it. An idle node has 2 MB more.

At hidden size 7168 and 100 Mbit/s, a step fell from 177 to 121 CPU seconds (5 and 12 steps, not alternated). Local
links no longer need TCP for large rows.

## Large rows on unlimited links

`reference` at hidden size 7168, with `--retain-steps 1` so that the page cache does not grow. The CPUs are saturated at
30 GB/s from the first 0.2 s to the last 0.4 s. Of the CPU time, 16% is the kernel's copy from memory, 29% the rest of the
socket calls, 8% `memcpy`, 5% hashes, 4% non-temporal stores and 14% the expert and the sums.

| Option | Result | Kept |
|---|---|---|
| A send buffer of 1 MiB instead of 256 KiB; of 4 MiB | Steps of 3.05, 3.08 s to 2.88, 2.96 s; 2.91 s | 1 MiB on unlimited links |
| Reads of 640 instead of 320 KiB | -1.2% CPU time | Yes |
| A pipe of 512 KiB | -1.3% | No: a user's quota of pipe pages would last for 128 nodes |
| All queues on huge pages | -0.9%, and +11% in the first step | No |
| Splicing from 6 KiB | -0.4% | No |
| 4 or 2 priorities instead of 8 | 2.96 s to 2.90 and 2.88 s, of two steps each | No: within the noise |
| A source window of 0.25, 0.5 or 2 MiB instead of 1 | 3.22 s to 3.21, 3.17 and 3.36 s | No |

The comparison between halves of the machines had shown only half of the send buffer's gain: bytes that a full socket refuses are
copied, which probably costs the receiver too. Reusing a forwarded row's hash was estimated at 3% and not built. Every byte crosses the memory
bus twice a hop, while the raw socket benchmark keeps its bytes in the cache and computes nothing.

With the default retention, steps 4 to 9 of a cluster were 20 to 25% slower than the later ones. The first guess was throttling of dirty
pages, but no process waited for I/O. 18% of the CPU time was the zeroing of new page cache, which on this virtual machine is probably the host's
first touch of that memory. The two cases at this size now run 24 steps, so that both periods show.

## `balanced`

It needs 16 to 17 CPU seconds, which is 0.52 s of all 32 cores, and its target is 0.52 s. Its trace shows a wave for each planning round, so
fewer rounds looked promising: with 6, 4 and 2 the time ratio was 3.75, 3.46 and 3.75. Four rounds were not adopted, because the
[balance of the links](routing-rounds.md) needs six, and that is what counts wherever the CPUs are not the limit.

## The byte loop

The first version was no faster, and `LinkQueue::Push` had 12% of the profile. In libstdc++ 12,
`std::ranges::copy` from `const` bytes has its test for `memmove` backwards and copies one byte at a time. The
released code had the same call for every held sum. It had 4% of the profile there, and had been taken for cache
misses, twice. `CopyBytes` replaces it.

## What keeps it correct

- The socket refers to the queue's pages until the neighbor has read them. `SIOCOUTQ` of a Unix socket is at
  least the unread size, so the sender keeps a reference to each chunk until that shows it as read. The same
  would be wrong over loopback TCP, where it counts unacknowledged bytes, and acknowledged ones may be unread.
- After a reset the sender can no longer ask. If it reused the chunks, a paused neighbor could wake up to a
  valid frame that was meant for another link. Such pages are given up with `MADV_DONTNEED`.
- Reading non-temporal bytes back for the checksum would undo the gain, so each record is hashed when it is
  queued and the frame's checksum combines the hashes. It now also covers the time in the queue.

The frame fuzzer had kept the old formula when the checksum got its size bits, so all its forged frames were
rejected before any record was parsed. It now calls the product's function.

## Wrong guesses

- **Huge pages do nothing here.** Three earlier comparisons said so. They were below the noise, and mixed the
  steady gain with the first touch.
- **The hop's copies are most of a step.** They were 11 of 30 seconds. What is left is flat: a round costs
  120 us whatever it moves, and 1.0 to 1.3 us for each KB, of which the sums and the expert are a fifth.
