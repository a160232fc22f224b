# Syncs of small steps on one host

## Problem

With one token on each of 512 machines, the goal is 40 ms to the acknowledgement. The step took 45 to 50 ms, and 26 ms with `--no-fsync`.
All figures are from real processes on a 32-core virtual machine, whose disk other programs also used.

## The floor of 512 syncs

A test program with 512 threads, each writing 4 KiB to its own file with direct I/O; the medians of 11 rounds, in two runs:

| Calls | New blocks, ms | Overwritten, ms |
|---|---|---|
| The write alone | 18, 15 | 15, 13 |
| With `fdatasync` | 38, 34 | 37, 35 |
| With `RWF_DSYNC` | 43, 42 | 38, 36 |

The product's log took 28 to 38 ms in the same pattern, so its thread and its records cost nothing that we could resolve. The 16 ms of the
[earlier study](result-log.md) were not reached by any variant on that day's disk. Without a journal, ext4 writes the inode with each sync,
because the write has changed its time, and no flag of `open` prevents that. So the number of syncs had to fall.

## Fewer holders

Each machine used to hold its own result, so all of them synced. Now a small result goes to the nearest two of a sparse set of machines,
which every node derives from the topology: in index order, a machine joins if too few members of the set are within reach.

This alone hardly helped (42 against 45 ms). The machines that no longer held a copy now synced their checkpoint by themselves, every 50 ms.
They had always done so beside a job with few ranks. That delay now doubles while changes keep coming, up to a time between 0.5 and
0.75 s that differs for each machine.

`bench --workload uniform --tokens 1 --link-rate unlimited --back-to-back`, 50 or 60 steps a run, with both changes:

| Reach, hops | Holders | Step p50, ms | p99, ms |
|---|---|---|---|
| Own machine and a neighbor | 512 | 50 | 158 |
| 1, before the second change | 256 | 53 | 141 |
| 2 | 62 | 42 | 69 |
| **3** | 32 | 38, 40 | 71, 93 |

A later run of the final code took 32 ms (p99 70), and 27 ms with `--no-fsync` (p99 78).

On 128 machines the step took 21 ms either way, and on 64 it took 11.5 against 10.7 ms. So the set is used only where at least 256 machines
share a host. Pipelined calls keep their own disk, since they share their syncs anyway and would pay the further hops in each layer; that
variant was not measured.

## Not kept

- **A writer thread that preempts the event loops.** A sync has four wake-ups, each behind 16 polling nodes. On 512 machines it gave 34
  against 40 ms with a reach of 3, and 41 against 42 ms with 2. On 64 it gave 12 and 14 against 10 and 11 ms, and a saturated step on 128
  took 0.31 to 0.39 against 0.28 s. The runs were noisy, and no gain was consistent.
- **No write-back below 256 KiB.** It would save an estimated 0.4 CPU ms of a pipelined layer on 64 machines, and add up to 16 MB to the last
  sync of the pass.
