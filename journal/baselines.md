# Baselines: MPI and the roofline

## Problem

The first MPI peer had one process a machine, while Hulmesh's data threads use four cores. It had its own copy of the workload and of the expert, and exchanged row counts before each step,
which costs a small batch a round trip. A fair peer has the same cores, tokens and expert kernel.

## Design

A machine is up to four processes that divide its tokens. Each posts receives for a whole chunk, so a message's size gives its count, and serves the other machines in the order of their arrival.
Every result is checked against scalar code. 28 to 29% of its elements differ from the exact sum.

## Settings

Open MPI 4.1 on 32 quiet EPYC vCPUs with AVX2, at hidden size 7168. Milliseconds, as the range of three runs; bold is what `scripts/measure` uses.
"Eager" raises the size up to which a message needs no handshake, to 1 MiB for TCP and 32 KiB for shared memory.

| 2x2x2, 2,048 tokens, 32 processes | TCP | TCP, eager | Shared memory |
|---|---|---|---|
| Chunks of 16 tokens | 134-179 | **139-149** | **84-115** |
| The same, three in flight | 148-173 | 163-168 | 105-116 |
| Chunks of 64 | 140-152 | 163-194 | 101-105 |
| Chunks of 4, three in flight | | | 98-129 |

| A pass of 58 layers | TCP | **TCP, eager** | Shared memory | **Shared memory, eager** |
|---|---|---|---|---|
| 2x2x2, 1 token, 8 processes | 17.0-17.4 | 16.9-20.0 | 8.4-9.2 | 6.8-7.1 |
| 4x4x1, 4 tokens, 16 processes | 65 | 64-67 | 40-42 | 39-43 |
| The same, 32 processes | | 120-126 | | 71-92 |
| 2x2x2, 32 tokens, 32 processes | | 131-145 | | 97-144 |

The large case over shared memory was not run with the eager limit, which its messages exceed. I expected overlap to help, and a second process a machine to help small batches. Both were slower.

In the same runs Hulmesh took 178-207 ms for the large case with synced copies, and 149-151 ms for the pass on 4x4x1 with client-hosted experts. MPI's experts run in its own processes.

## Roofline

The same host and runs, with 32 threads. The last column is for 16,384 tokens, with 119 kB on links and 19.5 kB on disks each.

| | GB/s | Floor of the large case, ms |
|---|---|---|
| Unix sockets | 55-69 | 28-35 |
| Loopback TCP | 26-27 | 73-75 |
| Copies in memory | 40-41 | 9 for each copy of the tokens and results |
| Copies in the cache | 1,000-1,180 | |
| Synced direct writes | 1.7-2.6 | 120-180 |

All eight machines share the one disk, and it is the floor. Machines with a disk each would be limited by their CPUs.
