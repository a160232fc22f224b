# A node's memory

## Problem

From version 0.1.0 to 0.2.0, the nodes of `reference` grew from 3.1 to 4.6-5.0 GB of PSS, and to 8.5 GB over 150 steps. `balanced` took 5.8 to
6.6 GB. All figures are from real processes.

## Where it was

We suspected the store, which was new: the source's copy of its results, the write buffers and the index of retained rows. Together they have
about 1 MB of a node's 10. `smaps`, heaptrack on one node and counters in the pools gave these means of the nodes' peaks, on 512 processes
that were short of CPU:

| Part | MB a node |
|---|---|
| Partial sums that wait at relays | 3.9 |
| Link queues, whose first 2 MB are a huge page | 3.3 |
| The heap: results 0.4, write buffers 0.3, input 0.3, relay entries 0.3, socket buffers and others | 2.7 |

## Held sums

They were packed back to back into chunks of 64 KiB, and a chunk was reused only when its last sum had left. On 128 saturated machines:

| Allocator | Peak, MB a node |
|---|---|
| The sums themselves | 1.6 |
| Chunks of 64, 16 and 8 KiB | 3.5, 3.0, 2.8 |

Smaller chunks do little, since a sum has 2 KB. `BlockPool` instead keeps a stack of free blocks for each of 8 size classes per doubling. It
touches no block, which was the fault of `malloc`, and hands out the one that was read last. In two alternating runs of 6 steps on 128
machines, together with the contiguous write buffers, the cluster's peak fell from 1.34 and 1.36 GB to 1.11 and 1.13 GB. The CPU times were
within their noise of 20%.

## Growth over time

Backlogs move from node to node, and each node kept its largest one for 30 to 60 s, in whole regions of 2 MiB. So the total approached the sum
of all peaks. A node now also returns the unused end of a region, and does so sooner. 36 saturated steps on 128 machines:

| Interval | Peak, GB | Page faults and unmapping in the nodes, share of samples |
|---|---|---|
| 30 s | 1.63 | Not measured |
| 8 s | 1.53 | 1.8% |
| 3 s | 1.24, 1.21 | 2.4% |

The interval is 4 s. With both changes, and other work on the link queues, 10 steps of `reference` on 512 processes peaked at 3.0 GB. Five steps of
`balanced` took 3.6 GB before the second change. Long runs on 512 processes were not repeated.

## What remains

The queues and the sums are backlog, which exists only while the CPUs are behind the router's pace. The source's copy of its results stays,
since a source whose own disk is full or slow has no other.
