# The disk's bandwidth in large steps

## Problem

With hidden size 7168 at 100 Mbit/s, version 0.2.0 took 6.0, 26.7, 7.0 and 8.0 s where the switch needs 3.8 s, and used 23 GB of
disk. On `balanced`, the last row arrived after 0.70 s and the step ended at 0.9 to 1.0 s.

All figures are from real processes on one 32-core virtual machine with a virtio disk and ext4 without a journal. Other programs
shared the disk.

## Causes

Sampling `/sys/block/vda/stat` twice a second showed four. The 26.7 s did not recur in three steps of 4.1 to 4.7 s on the same binary;
they were probably [replacement copies](slow-disks.md) beside a build.

| Observation | Cause |
|---|---|
| 256 requests in flight at only 700 to 900 MB/s, where a step writes 2.9 GB | Scattered pages; see below |
| 13 GB allocated in the first step | Each of a machine's two reservations made a file of twice the total so far |
| 100 to 200 MB/s of reads between steps | A pause of 1 s started compaction, of the active segment and of the half-expired oldest one |
| Hundreds of discards between steps, and new files in the next | The same pause removed the spare files |

## Contiguous memory

`fio` reached 860 to 900 MB/s on new blocks with 128 KiB and with 1 MiB requests, so we first took that for the disk's limit. It is the
limit for memory in 4 KiB pages, since the device pays about 2.5 us for each segment of a request. A test program with 512 threads, each
with its own file and direct I/O, gave these rates in two runs:

| Buffer | Request | New blocks, MB/s | Overwritten, MB/s |
|---|---|---|---|
| Scattered pages | 128 KiB | 564, 616 | 865, 747 |
| Scattered pages | 512 KiB | 562, 698 | 764, 629 |
| A huge page | 128 KiB | 850, 1,098 | 1,468, 1,671 |
| A huge page | 512 KiB | 940, 1,302 | 1,733, 1,887 |

| Way to get such memory | Verdict |
|---|---|
| A huge page for each node's write buffers | 1 GB on 512 nodes, of which they use 0.16 GB |
| Transparent pages of 128 KiB | Off by default, and only root can change that |
| Share the link queues' huge page | Under a backlog it is full, which is when the disk matters |
| Copy into one contiguous buffer before each write | A further copy of every row |
| Touch a huge page, split it with `MADV_COLD`, and free three quarters | Chosen. The 512 KiB that remain stay contiguous. A longer backlog gets whole huge pages. |

Freeing a part without the split only queues the page for a later split, so the memory would be missing from the PSS and still be in
use. `thp_split_page` in `/proc/vmstat` rose by one for each process.

By itself, in `experiments/sync_latency.cc` with 128 processes that write 106 MB within 20 ms, two alternating runs:

| | First 12 steps, ms until all are durable | Later steps, ms |
|---|---|---|
| Before | 127, 89 | 97, 72 |
| After | 62, 56 | 31, 36 |

The writer also merges up to 8 waiting buffers into one `pwritev`, for the last row of the first table. That was not measured alone.

## Files

- A segment has 4 times the recent reservations, but at most 3 MiB more than they. With 1 MiB more, the first step at hidden size 7168 allocated
  7.6 GB, but a node created 7.5 files in 12 steps of `reference` on 32 machines and 11.4 in 52. Now it creates 5.2 and 6.9.
- Sparse segments are compacted only when their dead bytes exceed half of the live ones, and spare ones are removed beyond a quarter. The reads between steps are gone.
- Creating a file took up to 2 ms, since ext4 without a journal steps over each recently deleted inode. That was 0.7% of a `reference`
  step and half of the disk threads' time in pipelined decoding. Small segments now grow eightfold and not twofold, up to 1 MiB.

## Off the event loop

A second thread reads, for fetch, repair and compaction, and creates files. It is not the writer, so a fetch does not wait behind a slow
disk's backlog, nor a sync behind a creation. A segment that is being read is not reused.

| Option for creation | Verdict |
|---|---|
| Assume success, and stop the node on `ENOSPC` | Nodes that share a nearly full disk would crash instead of refusing a step |
| A reservation that is pending, with rows buffered until it is decided | A further state in the holder, in repair and in the store |
| Create the next step's file in the background while this one syncs | Chosen. The loop still waits in the first step, and when the reservations exceed the recent ones. |

With `--no-fsync`, writes above 32 KiB and removals also go to the writer, since the kernel throttles a process that dirties many pages.

## Result

512 processes, while other tests took up to a fifth of the CPU time and also wrote to the disk. Each row is one run, and the builds include other
changes of the same day. All tokens were verified.

| Case | Steps, s | CPU s a step | Peak memory, GB |
|---|---|---|---|
| Hidden size 7168, 100 Mbit/s, version 0.2.0 | 4.7, 4.2, 4.1 | 110 | 14.2 |
| With contiguous buffers | 4.0, 4.2, 3.4 | 98 | 12.3 |
| Two later builds | 4.8, 4.5, 4.7, 4.5, 4.3; 4.4, 4.2, 4.3 | 113; 110 | 11.1; 10.6 |
| The last with `--no-fsync` | 5.2, 4.4, 4.4 | | |
| Hidden size 7168, unlimited links | 3.8, 3.3, 3.3 | 101 | 12.1 |
| With `--no-fsync` | 3.3, 3.0, 3.2 | 93 | 11.1 |
| `balanced`, before the contiguous buffers | 1.06, 0.95, 0.89, 0.91, 0.89 | 24 | 5.0 |
| `balanced`, after | 0.84, 0.73, 0.68, 0.64, 0.76 | 18 | 3.6 |

The goals for hidden size 7168 are missed: 3.3 s at 100 Mbit/s, and 80,000 tokens a second without a limit, where we measured 43,000 and 47,000.
The disk is no longer the cause, since `--no-fsync` changes little. 100 CPU seconds take 3.1 s of 32 cores. Why the later builds were slower at
100 Mbit/s than on unlimited links was not found.

## What is left for the CPU

In a saturated step on 128 machines, the store's own code has about 2% of the samples, `pwritev` 1.5%, the thread's wake-ups 0.5% and
`fdatasync` 0.2%. The code's share is cache misses in maps: a holder searched eight of them for each row, and now searches one.

| Not built | Estimate |
|---|---|
| Write the local copy from the source's message blocks | Saves one copy of 150,000 rows, 0.03 of 20 CPU seconds |
| Writes of 256 KiB | 6 writes instead of 8 on `reference`, or 0.5%, for a later start of the disk |
| Send backups in batches of 16 KiB | About 1%, and the router would lose its path for each token |
| Erasure codes in place of the second copy | Ruled out by the promise of `--copies` whole copies |
