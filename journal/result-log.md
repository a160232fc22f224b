# One synced log a machine

This replaces the files, the outcome archive and the repair of [result-storage.md](result-storage.md).

## Problem

Results were acknowledged from the page cache, so a power loss took them. Turning syncs on cost 0.35 s of a `reference` step, all
after the last row, and each sync blocked the event loop. With a file per copy, a pipelined pass would need a sync per layer and
copy. A full disk stopped the node, the results of killed clients stayed for ever, each outcome scanned all copies, and the status
could say that nothing lacked a copy before repair had begun.

## Which system calls

A stand-alone study compared 24 methods on 512 processes that write 620 MB over 0.8 s to ext4 without a journal. The figure is the
time from the last row until the last process is durable.

| Method | 293 tokens | One token |
|---|---|---|
| A file per copy, `fdatasync` at the end (version 0.1.0 with `--fsync`) | 299 ms | 46 ms |
| A file per copy, `sync_file_range` while streaming | 44 ms | 36 ms |
| One log, `sync_file_range` while streaming | 29 ms | 26 ms |
| One log, direct writes on the caller's thread, which stalls for up to 26 ms | 32 ms | 17 ms |
| One log, direct writes through io_uring | 20 ms | 16 ms |
| One file for the whole host | 13 ms | 8 ms |

The last shares state between nodes, and containers often forbid io_uring. The product has a writer thread with direct I/O, which
needs no library and also takes `unlink` off the event loop. Direct I/O has two more effects. Retained results no longer fill the
page cache (39 GB at hidden size 7168). And a restarted node cannot read cached pages whose sync has failed, so recovery no longer
rewrites them.

## What each part gains

`experiments/sync_latency.cc` runs the product's log and file disk in 512 processes, without links: 293 compressed rows in each of
two copies, over 0.6 s. Each variant removed one part. These are the medians of three alternating runs on an otherwise idle
32-core virtual machine, over the 9 steps after files begin to be reused, and over the first 12.

| Variant | Later steps, ms | First steps, ms | Worst later step, ms |
|---|---|---|---|
| **As built** | 33, 36, 36 | 51, 57, 46 | 71 |
| The first write of a step has no random size | 29, 33, 43 | 45, 60, 66 | 86 |
| Nor do writes shrink toward the end | 31, 41, 45 | 56, 69, 72 | 69 |
| Segments are removed and created, not reused | 52, 51, 61 | 47, 56, 67 | 198 |
| Page cache with `sync_file_range` | 38, 44, 46 | 62, 60, 57 | 93 |
| Page cache, all written by the final sync | 183, 163, 178 | 230, 221, 231 | 252 |

Streaming is nearly all of the gain, and reuse the next largest part. The random first size, which mattered much in the study, is
within the noise here. With one token the log takes 28 to 32 ms with direct I/O and 26 to 30 ms without, so direct I/O gains nothing
there. Both miss the goals of 20 to 30 ms and 16 ms.

The study's io_uring variant was not repeated on the same machine, so the share of the thread in that miss is unknown.

A profile of the one-token case has 85% of its samples in the kernel, mostly in submitting to the device's one queue and in
wake-ups. Without a journal, each `fdatasync` also writes the inode, whose modification time has changed. So the cost is per sync,
about 0.7 ms of CPU time with all 512 at once, and the remaining work went into making fewer.

## Fewer syncs

Counted with `perf stat` on real processes, 4x4x4, per node and step; for `reference` as the difference between 30 and 10 steps.

| Change | `reference` | One token |
|---|---|---|
| A sync for each seal; metadata 50 ms after an outcome | 2.81 | |
| Metadata waits for the next step if steps have been regular | 2.49 | 2.10 |
| A holder waits for its other copies of the same call | 1.63 | 1.16 |

The stand-alone program had hidden the largest waste, since its two copies end at the same instant. In a cluster they do not, and the
second seal waited for the first one's sync before its own could start. Waiting costs nothing, because the step needs both. With one
token a holder cannot know that a second copy is coming, so the source announces it with one small message when the call starts. The
wait ends after 250 ms, or a timeout would name the holder of a late rank. The rest above 1 is the sync of each full segment, which
the writer does when it changes files and not when the step ends.

In a profile of `reference` on 512 processes, `pwrite` has 1.7% of the samples and `fdatasync` 0.3%.

## Hashes and copies

A row is hashed once for storage, decoded, at its source. That hash is its term of the digest, travels with it, and is its checksum on
every disk; a record's own checksum covers only the 41 bytes before the row. A holder so neither hashes nor decodes a row, and a read
checks the whole path, the codec included.

The source keeps the encoded rows in memory until the outcome, which is 0.4 MB a machine on `reference`. Reading them back from its
log would save that, but a source whose own disk is full or slow could then not send them to another holder.

The index has 16 bytes for each retained row, 0.5 MB a machine with the 58 steps of `reference`. Merging the entries of adjacent rows
was built and removed: the peak memory of 4x4x4 was 0.76 GB without it, 0.79 GB with it, and 0.79 GB with only 8 steps retained (one
run each).

## Space

| Option | Verdict |
|---|---|
| Reserve by `statvfs` | Nodes that share a file system each see all of its free space |
| Preallocate segments, and count reservations against them | Chosen. A write within a segment cannot fail for lack of space. |
| Remove segments oldest first, so that a drop record outlives the rows | Copies a retained pass forward again and again |
| Remove any empty segment; a state record lists the live copies as ranges | Chosen. It is written by time and not by step, since its size depends on what is retained. |

Metadata that does not fit stays in memory and holds back the durable position, so a full disk stops nothing. The first test of that
filled the file system to the last byte, and `up` failed on its pid file. Results therefore leave some space free.

## Retention is a function of the log

The old ledger followed the outcomes, so a node that jumps to a snapshot would have to read them all from etcd. The registry now keeps
the recent steps of each live job as runs, the released steps, and 64 marks of serving time. A release is a log entry and reaches absent
machines by itself. Only receipts stay outside, at the rank's machine and its holders.

The simulator found results that expired 0.13 s early. The root also writes entries that advance the serving time by 0, as a test of
its leadership, and those had stamped steps with a stale time.

## Repair and counts

Holders now depend on prices and disks, so no machine can compute where a copy should be.

| Option | Verdict |
|---|---|
| Each holder repairs from a list of holders in the seal | Nobody counts a result whose holders are all gone, or notices a wiped one |
| A count up the spanning tree | Must carry an entry per result, or cannot tell two copies of one result from one each of two |
| A tracker per rank, which gets inventories in each epoch | Chosen. Counts are sums of exact numbers, and a fetch asks one machine. |

Surplus copies are no longer dropped. They expire as any other, and a fetch no longer races with a copy that moves.

## Slow disks

The rest of this entry was superseded by [slow-disks.md](slow-disks.md) and [disk-bandwidth.md](disk-bandwidth.md).

An absolute limit on the sync time would add copies exactly when a shared disk is saturated. So a disk is slow only in comparison with
another holder of the same seal, and the holder reports its own wait, which leaves slow links out. The slow copy is not cancelled
until its replacement has confirmed. A small sync says nothing about a disk whose bandwidth is capped, so only a real copy tests its
recovery, at growing intervals. With disks in memory, a disk that takes 10 s for a sync delays one step by 0.2 s.

Still on the event loop are reads for fetch, repair and compaction, and the creation of segments.

## Replacing slow holders on a shared disk

We guessed that a saturated shared disk delays all copies equally, so that none would count as slow. It does not. With hidden size 7168
at 100 Mbit/s on 512 processes, the second step ran for 49 s, took 49 GB of memory and the 50 GB that were free on the disk, and failed.
So did the ten steps after it. A replacement that was slow too got a replacement of its own, and each added to the load.

A result now gets one further holder at most. In one run, beside a build, four steps then took 6.0, 26.7, 7.0 and 8.0 s, all were
verified, and the disk use peaked at 23 GB. Not tried: no replacement by a holder on the same device, which may remove the slow step.
